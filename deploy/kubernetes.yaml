# Three nodes on separate machines. docs/operating/containers.md has the steps around it.
apiVersion: v1
kind: Service
metadata:
  name: tidewater
  namespace: tidewater
spec:
  clusterIP: None
  # A node becomes ready by talking to its peers.
  publishNotReadyAddresses: true
  selector: {app: tidewater}
  ports:
    - {name: native, port: 7400}
    - {name: https, port: 7401}
---
# For clients. It leads only to pods that are ready.
apiVersion: v1
kind: Service
metadata:
  name: tidewater-api
  namespace: tidewater
spec:
  selector: {app: tidewater}
  ports:
    - {name: native, port: 7400}
    - {name: https, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidewater
  namespace: tidewater
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tidewater}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tidewater
  namespace: tidewater
spec:
  serviceName: tidewater
  replicas: 3
  ordinals: {start: 1}
  # After an outage no node is ready until the others are up.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app: tidewater}
  template:
    metadata:
      labels: {app: tidewater}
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
                matchLabels: {app: tidewater}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          # DoNotSchedule is stricter, but places no pod on a machine that has no zone.
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: tidewater}
      containers:
        - name: tidewater
          image: tidewater:0.5.0
          args:
            - server
            - --id=$(NODE_ID)
            - --zone=$(ZONE)
            - --data=/var/lib/tidewater/data
            - --listen=0.0.0.0:7400
            - --advertise=tidewater-$(NODE_ID).tidewater.tidewater.svc:7400
            - --join=tidewater-1.tidewater.tidewater.svc:7400,tidewater-2.tidewater.tidewater.svc:7400,tidewater-3.tidewater.tidewater.svc:7400
            - --tls=/etc/tidewater
            - --tokens=/etc/tidewater/tokens.json
          env:
            - name: NODE_ID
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
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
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
          secret: {secretName: tidewater, defaultMode: 288} # 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
