# Gives each pod the name that it advertises. A volume that comes up under another name counts as a lost disk.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "tallydb.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # A node gets ready only once its peers can reach it.
  publishNotReadyAddresses: true
  selector: {{- include "tallydb.labels" . | nindent 4 }}
  ports:
    - {name: peer, port: 7400}
    - {name: grpc, port: 7401}
    - {name: https, port: 7402}
---
# For clients. It leads only to nodes that are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "tallydb.labels" . | nindent 4 }}
spec:
  selector: {{- include "tallydb.labels" . | nindent 4 }}
  ports:
    - {name: grpc, port: 7401}
    - {name: https, port: 7402}
    - {name: postgres, port: 5432}
