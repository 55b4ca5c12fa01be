apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ include "fencepost.name" . }}
  labels: {{- include "fencepost.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.serviceAccount.annotations }}
---
# Gives each pod the name that it advertises. Peers must reach one that is starting or draining too.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "fencepost.name" . }}-peers
  labels: {{- include "fencepost.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "fencepost.labels" . | nindent 4 }}
  ports:
    - {name: fencepost, port: 7400, targetPort: fencepost}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ include "fencepost.name" . }}
  labels: {{- include "fencepost.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "fencepost.labels" . | nindent 4 }}
    app.kubernetes.io/component: {{ if .Values.nodes.replicas }}node{{ else }}hub{{ end }}
  ports:
    - {name: fencepost, port: 7400, targetPort: fencepost}
