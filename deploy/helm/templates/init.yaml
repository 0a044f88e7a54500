{{- if and .Values.found .Release.IsInstall }}
# It is no hook, as `--wait` would then wait for pods that become ready only once this has run.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  namespace: {{ .Release.Namespace }}
spec:
  backoffLimit: 10
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: {{ .Values.image | quote }}
          # An earlier try, or an earlier release on the same volumes, may have founded it.
          command: [bash, -c, "tidewater init --nodes {{ .Values.replicas }} --timeout 5m || tidewater status"]
          env:
            - name: TIDEWATER_SERVERS
              value: {{ .Release.Name }}-1.{{ .Release.Name }}.{{ .Release.Namespace }}.svc:7400
            - {name: TIDEWATER_TLS_CA, value: /etc/tidewater/ca.pem}
            - name: TIDEWATER_TOKEN
              valueFrom:
                secretKeyRef: {name: {{ .Values.secret }}, key: admin-token}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: authority, mountPath: /etc/tidewater, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: tmp
          emptyDir: {}
        - name: authority
          secret:
            secretName: {{ .Values.secret }}
            items: [{key: ca.pem, path: ca.pem}]
{{- end }}
