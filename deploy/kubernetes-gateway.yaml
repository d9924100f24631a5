# Two gateways of one member. docs/gateway-operations.md creates the secret marrow-gateway.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: marrow-gateway
spec:
  replicas: 2
  selector:
    matchLabels: {app: marrow-gateway}
  template:
    metadata:
      labels: {app: marrow-gateway}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: marrow-gateway}
      containers:
        - name: gateway
          image: marrow
          imagePullPolicy: IfNotPresent
          workingDir: /etc/marrow-gateway
          args:
            - gateway
            - --listen=:7610
            - --key=payment.key
            - --decryption-key=decryption.key
            - --client-token-file=client.token
            - --metrics-token-file=metrics.token
            - --tls-certificate=tls.crt
            - --tls-key=tls.key
          env:
            - {name: MARROW_NODE, value: "https://marrow-api:7600"}
            - {name: MARROW_CA, value: ca.crt}
            - {name: MARROW_TOKEN_FILE, value: api.token}
            - {name: MARROW_GENESIS, value: genesis.json}
            - {name: XDG_STATE_HOME, value: /tmp}
          ports:
            - {name: hub, containerPort: 7610}
          # The gateway listens once a node has told it its member.
          startupProbe:
            httpGet: {scheme: HTTPS, port: hub, path: /healthz}
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {scheme: HTTPS, port: hub, path: /healthz}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: hub, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: {cpu: "2", memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: files, mountPath: /etc/marrow-gateway, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: files
          secret: {secretName: marrow-gateway, defaultMode: 0440}
        - name: temporary
          emptyDir: {}
---
apiVersion: v1
kind: Service
metadata:
  name: marrow-gateway
spec:
  selector: {app: marrow-gateway}
  ports:
    - {name: hub, port: 7610, targetPort: hub}
