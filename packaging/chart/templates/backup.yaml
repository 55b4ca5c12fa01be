{{- if and (not .Values.backup.to) (or .Values.backup.keep .Values.backup.secretName) }}
{{- fail "set backup.to, or there is no backup" }}
{{- end }}
{{- if .Values.backup.to }}
{{- if eq (trimSuffix "/" .Values.backup.to) (trimSuffix "/" .Values.store) }}
{{- fail "backup.to must differ from store" }}
{{- end }}
{{- $labels := printf "%s\napp.kubernetes.io/component: backup" (include "fencepost.labels" .) }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ include "fencepost.name" . }}-backup
  labels: {{- $labels | nindent 4 }}
spec:
  # Two may overlap in an update, which a backup allows.
  replicas: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "fencepost.pod" . | nindent 6 }}
      nodeSelector: {{ toJson .Values.hubs.nodeSelector }}
      tolerations: {{ toJson .Values.hubs.tolerations }}
      containers:
        - name: backup
          {{- include "fencepost.container" . | nindent 10 }}
          args: [backup, --follow]
          env:
            {{- include "fencepost.storeEnv" . | nindent 12 }}
            - {name: FENCEPOST_BACKUP_TO, value: {{ .Values.backup.to | quote }}}
            - {name: FENCEPOST_BACKUP_METRICS, value: "0.0.0.0:7390"}
            {{- with .Values.backup.keep }}
            - {name: FENCEPOST_BACKUP_KEEP, value: {{ . | quote }}}
            {{- end }}
          {{- with .Values.backup.secretName }}
          envFrom:
            - {prefix: FENCEPOST_BACKUP_, secretRef: {name: {{ . | quote }}}}
          {{- end }}
          ports:
            - {name: metrics, containerPort: 7390}
          readinessProbe:
            httpGet: {path: /metrics, port: metrics}
          resources:
            requests: {cpu: "1", memory: {{ int .Values.backup.memoryGiB }}Gi}
            limits: {memory: {{ int .Values.backup.memoryGiB }}Gi}
      {{- with .Values.s3.logAccessSecretName }}
          volumeMounts:
            - {name: log-access, mountPath: /etc/fencepost, readOnly: true}
      volumes:
        - {name: log-access, secret: {secretName: {{ . | quote }}}}
      {{- end }}
{{- end }}
