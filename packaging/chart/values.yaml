# docs/deploy.md explains these. `image.repository`, `store` and one kind of credentials are needed.

image:
  # Where you have pushed the image from scripts/release.
  repository: ""
  # By default the chart's release.
  tag: ""
  pullSecrets: []

# s3://BUCKET/PREFIX
store: ""

s3:
  region: us-east-1
  # For another server than Amazon's.
  endpoint: ""
  # A Secret with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
  secretName: ""
  # In its place, the role of the service account or the machine.
  roleCredentials: false
  # For log buckets, a Secret with the key log-access.json.
  logAccessSecretName: ""

serviceAccount:
  annotations: {}

zones:
  # The zones in which pods may run. With none, any will do.
  names: []
  # Keeps a pod pending rather than let one zone have two more than another.
  strict: false

# They run the lanes. Have one for each 2,000 commits a second, and enough to lose a zone.
hubs:
  replicas: 3
  cpus: 4
  memoryGiB: 8
  diskGiB: 20
  # With a class, the cache outlives its pod. Without, it is an emptyDir.
  storageClass: ""
  maxUnavailable: 1
  nodeSelector: {}
  tolerations: []
  # Further variables from `fencepost node --help`.
  env: {}

# They serve the clients. With 0, the hubs do.
nodes:
  replicas: 3
  cpus: 2
  memoryGiB: 8
  diskGiB: 50
  storageClass: ""
  maxUnavailable: 1
  nodeSelector: {}
  tolerations: []
  env: {}

service:
  type: ClusterIP
  annotations: {}

# Further names by which clients reach the service, for the nodes' certificates.
tlsNames: []
clusterDomain: cluster.local

backup:
  # s3://BUCKET/PREFIX. With none, there is no backup.
  to: ""
  # Such as 30d.
  keep: ""
  # A Secret with the AWS_ variables of the backup's bucket, if those differ.
  secretName: ""
  memoryGiB: 2

monitoring:
  # A Secret with `token` and `ca.pem`. With one, the chart adds the Prometheus Operator's
  # PodMonitors and rules, and the dashboard.
  secretName: ""
  # Those by which your Prometheus selects them.
  labels: {}
