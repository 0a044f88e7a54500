{{- if lt (int .Values.replicas) 3 }}{{ fail "replicas must be at least 3" }}{{ end }}
{{- $name := .Release.Name }}
{{- $domain := printf "%s.%s.svc:7400" $name .Release.Namespace }}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace }}
spec:
  clusterIP: None
  # A node becomes ready by talking to its peers.
  publishNotReadyAddresses: true
  selector: {app: {{ $name }}}
  ports:
    - {name: native, port: 7400}
    - {name: https, port: 7401}
---
# For clients. It leads only to pods that are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-api
  namespace: {{ .Release.Namespace }}
spec:
  selector: {app: {{ $name }}}
  ports:
    - {name: native, port: 7400}
    - {name: https, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: {{ $name }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace }}
spec:
  serviceName: {{ $name }}
  replicas: {{ .Values.replicas }}
  ordinals: {start: 1}
  # After an outage no node is ready until the others are up.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app: {{ $name }}}
  template:
    metadata:
      labels: {app: {{ $name }}}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: {{ $name }}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          # DoNotSchedule is stricter, but places no pod on a machine that has no zone.
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: {{ $name }}}
      containers:
        - name: tidewater
          image: {{ .Values.image | quote }}
          # A removed node's ID is never used again, so a pod that returns after a shrink needs another.
          command:
            - bash
            - -c
            - 'reuses=REUSES_$ORDINAL; exec tidewater server --id=$$((ORDINAL + 1000 * ${!reuses:-0})) "$@"'
            - tidewater
          args:
            - --zone=$(ZONE)
            - --data=/var/lib/tidewater/data
            - --listen=0.0.0.0:7400
            - --advertise={{ $name }}-$(ORDINAL).{{ $domain }}
            - --join={{ $name }}-1.{{ $domain }},{{ $name }}-2.{{ $domain }},{{ $name }}-3.{{ $domain }}
            - --tls=/etc/tidewater
            - --tokens=/etc/tidewater/tokens.json
          env:
            {{- range $ordinal, $reuses := .Values.reuses }}
            - {name: REUSES_{{ $ordinal }}, value: {{ $reuses | quote }}}
            {{- end }}
            - name: ORDINAL
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            # Kubernetes copies this label from the pod's machine. Before 1.35 it is empty.
            - name: ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            # For commands that are run in the pod.
            - {name: TIDEWATER_SERVERS, value: "localhost:7400"}
            - {name: TIDEWATER_TLS_CA, value: /etc/tidewater/ca.pem}
          ports:
            - {name: native, containerPort: 7400}
            - {name: https, containerPort: 7401}
          # The node takes half of this memory. It has no CPU limit, as throttling looks like failure to its peers.
          resources:
            requests: {cpu: {{ .Values.cpu | quote }}, memory: {{ .Values.memory }}}
            limits: {memory: {{ .Values.memory }}}
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidewater}
            - {name: secrets, mountPath: /etc/tidewater, readOnly: true}
            - {name: tmp, mountPath: /tmp} # Large and slow HTTP bodies wait here.
      volumes:
        - name: tmp
          emptyDir: {}
        - name: secrets
          secret: {secretName: {{ .Values.secret }}, defaultMode: 288} # 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage }}}
