# Scrapes a cluster outside Kubernetes. Put in your own addresses, and beside this file:
#   fencepost token --metrics --expires 365d > token
#   fencepost token --ca > ca.pem
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: fencepost
    scheme: https
    authorization: {credentials_file: token}
    tls_config: {ca_file: ca.pem}
    static_configs:
      - targets: ["node-1.example.com:7400", "node-2.example.com:7400"]
  - job_name: fencepost-backup
    static_configs:
      - targets: ["backup.example.com:7390"]
        # The dashboard shows one job.
        labels: {job: fencepost}
