{{- $name := include "fencepost.name" . }}
{{- $space := .Release.Namespace }}
{{- $domain := printf "%s.svc.%s" $space .Values.clusterDomain }}
{{- $hosts := list $name (printf "%s.%s" $name $space) (printf "%s.%s.svc" $name $space) (printf "%s.%s" $name $domain) }}
{{- range $role, $it := dict "hub" .Values.hubs "node" .Values.nodes }}
{{- $labels := printf "%s\napp.kubernetes.io/component: %s" (include "fencepost.labels" $) $role }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}-{{ $role }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $name }}-peers
  replicas: {{ $it.replicas }}
  # Nodes need no order to start in. An update still replaces one at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "fencepost.pod" $ | nindent 6 }}
      # The drain takes 10 s, and the node then hands its lanes over.
      terminationGracePeriodSeconds: 45
      nodeSelector: {{ toJson $it.nodeSelector }}
      tolerations: {{ toJson $it.tolerations }}
      {{- with $.Values.zones.names }}
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions:
                  - {key: topology.kubernetes.io/zone, operator: In, values: {{ toJson . }}}
      {{- end }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: {{ ternary "DoNotSchedule" "ScheduleAnyway" $.Values.zones.strict }}
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - name: fencepost
          {{- include "fencepost.container" $ | nindent 10 }}
          args: [node]
          env:
            {{- include "fencepost.storeEnv" $ | nindent 12 }}
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: FENCEPOST_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: FENCEPOST_LISTEN, value: "0.0.0.0:7400"}
            - {name: FENCEPOST_ADVERTISE, value: "$(POD_NAME).{{ $name }}-peers.{{ $domain }}:7400"}
            # A StatefulSet starts no pod while an earlier one of that name may still run.
            - {name: FENCEPOST_EXCLUSIVE_ADDRESS, value: "true"}
            - {name: FENCEPOST_TLS_NAME, value: {{ concat $hosts $.Values.tlsNames | join "," | quote }}}
            - {name: FENCEPOST_NO_LANES, value: {{ eq $role "node" | quote }}}
            - {name: FENCEPOST_CACHE_DIR, value: /cache}
            # A pod that fills its emptyDir is evicted, so a quarter stays free.
            - {name: FENCEPOST_DISK_CACHE_SIZE, value: "{{ mul $it.diskGiB 768 }}MiB"}
            {{- range $key, $value := $it.env }}
            - {name: {{ $key | quote }}, value: {{ kindIs "string" $value | ternary $value (toJson $value) | quote }}}
            {{- end }}
          ports:
            - {name: fencepost, containerPort: 7400}
          # A starting node waits for a bucket that is away, and a restart would not help it.
          startupProbe:
            httpGet: {path: /healthz, port: fencepost}
            periodSeconds: 2
            failureThreshold: 1800
          livenessProbe:
            httpGet: {path: /healthz, port: fencepost}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: fencepost}
            periodSeconds: 3
            timeoutSeconds: 3
            failureThreshold: 2
          # The node divides its limit of memory. A limit on CPU would pause it in the middle of commits.
          resources:
            requests: {cpu: {{ $it.cpus | quote }}, memory: {{ int $it.memoryGiB }}Gi{{ if not $it.storageClass }}, ephemeral-storage: {{ int $it.diskGiB }}Gi{{ end }}}
            limits: {memory: {{ int $it.memoryGiB }}Gi}
          volumeMounts:
            - {name: cache, mountPath: /cache}
            # Commands that an operator runs in the pod, such as `erase`, make temporary copies.
            - {name: tmp, mountPath: /tmp}
            {{- if $.Values.s3.logAccessSecretName }}
            - {name: log-access, mountPath: /etc/fencepost, readOnly: true}
            {{- end }}
      volumes:
        - {name: tmp, emptyDir: {}}
        {{- with $.Values.s3.logAccessSecretName }}
        - {name: log-access, secret: {secretName: {{ . | quote }}}}
        {{- end }}
  {{- if not $it.storageClass }}
        - {name: cache, emptyDir: {sizeLimit: {{ int $it.diskGiB }}Gi}}
  {{- else }}
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete, whenScaled: Delete}
  volumeClaimTemplates:
    - metadata: {name: cache}
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: {{ $it.storageClass | quote }}
        resources: {requests: {storage: {{ int $it.diskGiB }}Gi}}
  {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}-{{ $role }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: {{ $it.maxUnavailable }}
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- end }}
