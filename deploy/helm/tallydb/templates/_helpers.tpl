{{- define "tallydb.labels" -}}
app.kubernetes.io/name: tallydb
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{/* What follows a pod's name in its stable host name. */}}
{{- define "tallydb.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "tallydb.confined" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* The files of a certificate's Secret, as those of a folder. */}}
{{- define "tallydb.certificate" -}}
- secret:
    name: {{ .secret }}
    items:
    {{- range list "ca.pem" "cert.pem" "key.pem" }}
      - {key: {{ . }}, path: {{ $.folder }}/{{ . }}}
    {{- end }}
{{- end }}
