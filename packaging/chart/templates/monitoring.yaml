{{- if .Values.monitoring.secretName }}
{{- $name := include "fencepost.name" . }}
{{- $labels := merge (include "fencepost.labels" . | fromYaml) .Values.monitoring.labels | toJson }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  selector:
    matchLabels: {{- include "fencepost.labels" . | nindent 6 }}
  podMetricsEndpoints:
    - port: fencepost
      scheme: https
      interval: 15s
      authorization:
        credentials: {name: {{ .Values.monitoring.secretName | quote }}, key: token}
      tlsConfig:
        serverName: {{ $name }}
        ca: {secret: {name: {{ .Values.monitoring.secretName | quote }}, key: ca.pem}}
      relabelings:
        - {action: replace, targetLabel: job, replacement: {{ printf "fencepost/%s/%s" .Release.Namespace $name }}}
        - {action: replace, targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name]}
    - port: metrics
      interval: 15s
      relabelings:
        - {action: replace, targetLabel: job, replacement: {{ printf "fencepost/%s/%s" .Release.Namespace $name }}}
        - {action: replace, targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name]}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec: {{- .Files.Get "files/alerts.yaml" | nindent 2 }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}-dashboard
  labels: {{- include "fencepost.labels" . | nindent 4 }}
    grafana_dashboard: "1"
data:
  fencepost.json: {{ .Files.Get "files/dashboard.json" | quote }}
{{- end }}
