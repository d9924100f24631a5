# One validator. docs/containers.md creates the secret marrow-home, and says what to adapt.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: marrow
spec:
  # A second replica would run the same keys, as a failover pair.
  replicas: 1
  serviceName: marrow-peers
  # No node is ready while finality stalls, and that must not block an update.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: marrow}
  template:
    metadata:
      labels: {app: marrow}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        # Otherwise each start changes the group of every stored file.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: marrow
          image: marrow
          imagePullPolicy: IfNotPresent
          args: [node, --home, /var/lib/marrow]
          # For commands such as "kubectl exec marrow-0 -- marrow status".
          env:
            - {name: MARROW_NODE, value: "https://127.0.0.1:7600"}
            - {name: MARROW_CA, value: /var/lib/marrow/ca.crt}
            - {name: MARROW_TOKEN_FILE, value: /var/lib/marrow/api.token}
            - {name: MARROW_GENESIS, value: /var/lib/marrow/genesis.json}
          ports:
            - {name: api, containerPort: 7600}
            - {name: peers, containerPort: 7601}
          # The API listens only after the node has opened its data.
          startupProbe:
            httpGet: {scheme: HTTPS, port: api, path: /healthz}
            periodSeconds: 2
            failureThreshold: 900
          # Never use /readyz here: a stall of finality would restart every node.
          livenessProbe:
            httpGet: {scheme: HTTPS, port: api, path: /healthz}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: api, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 2
          # A CPU limit would delay votes.
          resources:
            requests: {cpu: "2", memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: home, mountPath: /var/lib/marrow, readOnly: true}
            - {name: data, mountPath: /var/lib/marrow/data, subPath: data}
            - {name: data, mountPath: /var/lib/marrow/trust, subPath: trust}
            - {name: digests, mountPath: /var/lib/marrow-digests}
      volumes:
        - name: home
          secret: {secretName: marrow-home, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 500Gi}
    # The persistent digest store. Never snapshot, clone or restore this volume.
    - metadata: {name: digests}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Gi}
---
apiVersion: v1
kind: Service
metadata:
  name: marrow-peers
spec:
  type: LoadBalancer
  # The node limits connections by their source address.
  externalTrafficPolicy: Local
  # A node needs its peers to become ready.
  publishNotReadyAddresses: true
  selector: {app: marrow}
  ports:
    - {name: peers, port: 7601, targetPort: peers}
---
apiVersion: v1
kind: Service
metadata:
  name: marrow-api
spec:
  selector: {app: marrow}
  ports:
    - {name: api, port: 7600, targetPort: api}
