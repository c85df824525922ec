{{- $name := .Release.Name }}
{{- $domain := include "tallydb.domain" . }}
{{- $ids := untilStep 1 (int (add1 .Values.zones)) 1 }}
{{- $chrony := "/run/chrony/own/chronyd.sock" }}
{{- $seeds := list }}
{{- $timeServers := list }}
{{- range $ids }}
  {{- $seeds = append $seeds (printf "%d=%s-%d.%s:7400" . $name . $domain) }}
  {{- $timeServers = append $timeServers (printf "%s-%d.%s:7403" $name . $domain) }}
{{- end }}
{{- /* A pod that is scaled away stays a voter, and one that gets another name counts as a lost disk. */}}
{{- $identity := printf "%d zones in %s" (int .Values.zones) $domain }}
{{- $earlier := lookup "apps/v1" "StatefulSet" .Release.Namespace $name | dig "metadata" "annotations" "tallydb/layout" $identity }}
{{- if ne $earlier $identity }}
  {{- fail (printf "the cluster has %s, so `zones` and `clusterDomain` cannot change" $earlier) }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "tallydb.labels" . | nindent 4 }}
  annotations:
    tallydb/layout: {{ $identity }}
spec:
  replicas: {{ .Values.zones }}
  ordinals: {start: 1}
  serviceName: {{ $name }}-nodes
  # Every new pod counts as a reboot, and after most have rebooted none is ready until all are up.
  podManagementPolicy: Parallel
  # One pod at a time, and so one zone, each once the last is ready.
  updateStrategy: {type: RollingUpdate}
  selector:
    matchLabels: {{- include "tallydb.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tallydb.labels" . | nindent 8 }}
      annotations:
        kubectl.kubernetes.io/default-container: node
        # Here, and not in a ConfigMap, a mistake reaches only the first pod of a rollout.
        tallydb/settings: {{ .Values.settings | quote }}
        {{- with .Values.podAnnotations }}{{ toYaml . | nindent 8 }}{{ end }}
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ .Values.zoneLabel }}
              labelSelector:
                matchLabels: {{- include "tallydb.labels" . | nindent 18 }}
        # A machine with no such label would pass for a zone of its own.
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions: [{key: {{ .Values.zoneLabel }}, operator: Exists}]
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      serviceAccountName: {{ .Values.serviceAccountName | quote }}
      automountServiceAccountToken: false
      # A Service named tallydb would otherwise add variables that begin with TALLYDB_.
      enableServiceLinks: false
      terminationGracePeriodSeconds: {{ add .Values.drainSeconds 30 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: {{ .Values.image | quote }}
          # Nothing here founds a cluster. Until it has a name, the pod waits for `kubectl exec`.
          command: [tini, --, sh, -c]
          args:
            - |
              name=/etc/tallydb/cluster/name
              [ -s $name ] || echo "Waiting for the cluster's name, in the ConfigMap {{ $name }}-cluster" >&2
              until [ -s $name ]; do sleep 1; done
              read -r cluster <$name
              exec tallydb start --cluster "$cluster"
          env:
            - name: TALLYDB_ID
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - {name: TALLYDB_ZONE, value: $(TALLYDB_ID)}
            - {name: TALLYDB_REGIONS, value: one}
            - {name: TALLYDB_SEEDS, value: {{ join "," $seeds | quote }}}
            - {name: TALLYDB_TIME_SERVERS, value: {{ join "," $timeServers | quote }}}
            {{- range $port, $number := dict "PEER" 7400 "GRPC" 7401 "HTTP" 7402 }}
            - {name: TALLYDB_{{ $port }}_LISTEN, value: "0.0.0.0:{{ $number }}"}
            - {name: TALLYDB_{{ $port }}_ADVERTISE, value: "{{ $name }}-$(TALLYDB_ID).{{ $domain }}:{{ $number }}"}
            {{- end }}
            - {name: TALLYDB_PG_LISTEN, value: "0.0.0.0:5432"}
            - {name: TALLYDB_CERTS, value: /etc/tallydb/certs/$(TALLYDB_ID)}
            - {name: TALLYDB_ROOT_TOKEN_HASH, value: {{ .Values.rootTokenHash | quote }}}
            - {name: TALLYDB_CONFIG, value: /etc/tallydb/settings/tallydb.toml}
            # Folders within the volumes, whose roots are another user's.
            - {name: TALLYDB_DATA_DIR, value: /var/lib/tallydb/node}
            - {name: TALLYDB_RUNTIME_DIR, value: /run/tallydb/node}
            - {name: TALLYDB_CORES, value: {{ .Values.cpu | quote }}}
            - {name: TALLYDB_DRAIN_WAIT, value: {{ .Values.drainSeconds }}s}
            # For commands that are run in the pod.
            - {name: TALLYDB_ADDRESS, value: "{{ $name }}-$(TALLYDB_ID).{{ $domain }}:7401"}
            - {name: TALLYDB_CA, value: /etc/tallydb/certs/$(TALLYDB_ID)/ca.pem}
            {{- with .Values.env }}{{ toYaml . | nindent 12 }}{{ end }}
          ports:
            - {name: peer, containerPort: 7400}
            - {name: grpc, containerPort: 7401}
            - {name: https, containerPort: 7402}
            - {name: postgres, containerPort: 5432}
          # There is no liveness probe. A node ends itself on any fault, and one that is slow is better left running.
          readinessProbe:
            httpGet: {path: /readyz, port: 7402, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: {cpu: {{ .Values.cpu }}, memory: {{ .Values.memory }}}
            limits: {memory: {{ .Values.memory }}}
          {{- include "tallydb.confined" . | nindent 10 }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tallydb}
            - {name: runtime, mountPath: /run/tallydb}
            - {name: scratch, mountPath: /tmp}
            - {name: certs, mountPath: /etc/tallydb/certs, readOnly: true}
            - {name: cluster, mountPath: /etc/tallydb/cluster, readOnly: true}
            - {name: settings, mountPath: /etc/tallydb/settings, readOnly: true}

        - name: time
          image: {{ .Values.image | quote }}
          command: [tini, --, tallydb]
          args: [time-server, --listen, "0.0.0.0:7403", --certs, /etc/tallydb/certs/time, --chrony, {{ $chrony }}]
          resources:
            requests: {cpu: 100m, memory: 128Mi}
            limits: {memory: 128Mi}
          {{- include "tallydb.confined" . | nindent 10 }}
          volumeMounts:
            - {name: time-certs, mountPath: /etc/tallydb/certs, readOnly: true}
            - {name: chrony, mountPath: /run/chrony}

        # A pod cannot ask its machine's chronyd, so it has its own. That measures the clock's error, and with -x leaves the clock alone.
        - name: chrony
          image: {{ .Values.image | quote }}
          # The last container's pid would be this one's own.
          command: [tini, --, sh, -c, 'rm -f /run/chrony/pid && exec chronyd -d -x -U -u tallydb "$@"', sh]
          args:
            {{- range .Values.timeSources }}
            - server {{ . }} iburst minpoll 0 maxpoll 1
            {{- end }}
            - minsources {{ div (len .Values.timeSources) 2 | add1 }}
            - cmdport 0
            - bindcmdaddress {{ $chrony }}
            - pidfile /run/chrony/pid
          # A rollout goes on only once this pod's time server has the time.
          startupProbe:
            exec: {command: [chronyc, -h, {{ $chrony }}, waitsync, "1"]}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 300
          resources:
            requests: {cpu: 10m, memory: 32Mi}
            limits: {memory: 32Mi}
          {{- include "tallydb.confined" . | nindent 10 }}
          volumeMounts:
            - {name: chrony, mountPath: /run/chrony}
      volumes:
        # The boot token. It lasts as long as the pod, so a container that restarts is trusted at once.
        - {name: runtime, emptyDir: {medium: Memory, sizeLimit: 16Mi}}
        - {name: chrony, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
        - {name: scratch, emptyDir: {}}
        - {name: cluster, configMap: {name: {{ $name }}-cluster, optional: true}}
        - name: settings
          downwardAPI:
            items: [{path: tallydb.toml, fieldRef: {fieldPath: "metadata.annotations['tallydb/settings']"}}]
        - name: certs
          projected:
            defaultMode: 0440
            sources:
              {{- range $ids }}
              {{- include "tallydb.certificate" (dict "secret" (printf "%s-%d" $name .) "folder" .) | nindent 14 }}
              {{- end }}
        - name: time-certs
          projected:
            defaultMode: 0440
            sources:
              {{- include "tallydb.certificate" (dict "secret" (printf "%s-time" $name) "folder" "time") | nindent 14 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
        resources: {requests: {storage: {{ .Values.storage.size }}}}
