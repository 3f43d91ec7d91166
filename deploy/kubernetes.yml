# Five servers in the namespace `shoal`. docs/kubernetes.md says what to change, and how to make the Secret.
apiVersion: v1
kind: Service
metadata: { name: shoal, namespace: shoal }
spec:
  clusterIP: None
  # Servers must find each other in order to become ready.
  publishNotReadyAddresses: true
  selector: { app: shoal }
  ports: [{ name: shoal, port: 7400 }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: shoal, namespace: shoal }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: shoal } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: shoal, namespace: shoal }
spec:
  serviceName: shoal
  replicas: 5
  # No founder is ready until all are up, so the default, one pod after another, would never get past the first.
  podManagementPolicy: Parallel
  # A rolling update would stop one pod while another is down. docs/kubernetes.md has a loop that does not.
  updateStrategy: { type: OnDelete }
  selector: { matchLabels: { app: shoal } }
  template:
    metadata:
      labels: { app: shoal }
    spec:
      # The Service's variables would begin with SHOAL_, as the server's own settings do.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: { app: shoal } }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: { app: shoal } }
      containers:
        - name: shoal
          image: registry.example.com/shoal:0.1.0
          command: [shoal, serve]
          args:
            - --listen=0.0.0.0:7400
            - --advertise=$(POD).shoal.shoal.svc:7400
            # The server makes its folder private, and Kubernetes manages the mode of the volume's root.
            - --data=/var/lib/shoal/data
            - --keys=/etc/shoal/keys
            # The founders. This list stays as it is when the cluster grows.
            - --cluster=shoal-0.shoal.shoal.svc:7400,shoal-1.shoal.shoal.svc:7400,shoal-2.shoal.shoal.svc:7400,shoal-3.shoal.shoal.svc:7400,shoal-4.shoal.shoal.svc:7400
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: SHOAL_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
          ports: [{ name: shoal, containerPort: 7400 }]
          readinessProbe:
            httpGet: { path: /ready, port: shoal }
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: { cpu: "4", memory: 32Gi }
            limits: { memory: 32Gi }
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/shoal }
            - { name: keys, mountPath: /etc/shoal/keys, readOnly: true }
      volumes:
        - name: keys
          # 288 is 0440. A server refuses keys that every user can read, as a Secret's are by default.
          secret: { secretName: shoal-keys, defaultMode: 288 }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 64Gi } }
