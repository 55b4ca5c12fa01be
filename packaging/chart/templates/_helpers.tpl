{{/* Not cut to length, as two releases would then share their nodes' addresses. */}}
{{- define "fencepost.name" -}}
{{- if gt (len .Release.Name) 45 }}{{ fail "a release's name has at most 45 characters" }}{{ end -}}
{{ .Release.Name }}
{{- end }}

{{- define "fencepost.labels" -}}
app.kubernetes.io/name: fencepost
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "fencepost.pod" -}}
serviceAccountName: {{ include "fencepost.name" . }}
automountServiceAccountToken: false
# A Service named fencepost would otherwise set FENCEPOST_ variables.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- with .Values.image.pullSecrets }}
imagePullSecrets:
  {{- range . }}
  - name: {{ . | quote }}
  {{- end }}
{{- end }}
{{- end }}

{{- define "fencepost.container" -}}
image: "{{ required "set image.repository to where you have pushed the image" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
terminationMessagePolicy: FallbackToLogsOnError
{{- end }}

{{- define "fencepost.storeEnv" -}}
{{- if eq (empty .Values.s3.secretName) (not .Values.s3.roleCredentials) }}
{{- fail "set one of s3.secretName and s3.roleCredentials" }}
{{- end -}}
- {name: FENCEPOST_STORE, value: {{ required "set store to s3://BUCKET/PREFIX" .Values.store | quote }}}
- {name: AWS_REGION, value: {{ .Values.s3.region | quote }}}
{{- with .Values.s3.endpoint }}
- {name: AWS_ENDPOINT_URL, value: {{ . | quote }}}
{{- end }}
{{- with .Values.s3.secretName }}
{{- range $key := list "AWS_ACCESS_KEY_ID" "AWS_SECRET_ACCESS_KEY" }}
- name: {{ $key }}
  valueFrom: {secretKeyRef: {name: {{ $.Values.s3.secretName | quote }}, key: {{ $key }}}}
{{- end }}
{{- else }}
- {name: FENCEPOST_ROLE_CREDENTIALS, value: "true"}
{{- end }}
{{- if .Values.s3.logAccessSecretName }}
- {name: FENCEPOST_LOG_ACCESS, value: /etc/fencepost/log-access.json}
{{- end }}
{{- end }}
