# Three nodes for 27M meters. See docs/kubernetes.md.
apiVersion: v1
kind: Service
metadata:
  name: reweave
spec:
  clusterIP: None
  # Nodes must find one another before any is ready.
  publishNotReadyAddresses: true
  selector: {app: reweave}
  ports:
    - {name: reweave, port: 7400}
    - {name: metrics, port: 9400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: reweave
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: reweave}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: reweave
spec:
  serviceName: reweave
  replicas: 3
  # No node is ready until its peers run. Updates still go one at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app: reweave}
  template:
    metadata:
      labels: {app: reweave}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: reweave}
      containers:
        - name: reweave
          image: reweave
          command: [reweave-start, "--listen=:7400", "--http=:9400"]
          ports:
            - {name: reweave, containerPort: 7400}
            - {name: metrics, containerPort: 9400}
          resources:
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          # Updates and evictions go by this probe, and traffic does not.
          readinessProbe:
            httpGet: {path: "/readyz?settled", port: metrics}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: metrics}
            periodSeconds: 10
            failureThreshold: 6
          volumeMounts:
            - {name: data, mountPath: /var/lib/reweave}
            - {name: nodes, mountPath: /etc/reweave/nodes, readOnly: true}
            - {name: marks, mountPath: /dev/shm}
      volumes:
        # A node keeps its marks in the machine's memory. A pod's own /dev/shm ends
        # with the pod, and each new pod would then count as a rebooted machine.
        - name: marks
          hostPath: {path: /dev/shm, type: Directory}
        - name: nodes
          secret: {secretName: reweave-nodes, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 800Gi} # about 23 hours of history: see docs/performance.md#sizing
