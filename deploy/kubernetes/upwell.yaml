apiVersion: v1
kind: Service
metadata:
  name: upwell
spec:
  clusterIP: None
  # Nodes must find each other before any can be ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: upwell}
  ports:
    - {name: cluster, port: 7733}
    - {name: http, port: 7734}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: upwell
spec:
  serviceName: upwell
  # The fewest that still have three copies of everything after losing one.
  replicas: 4
  # After a power cut no node is ready until the others are back.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: upwell}
  template:
    metadata:
      labels: {app.kubernetes.io/name: upwell}
    spec:
      # SIGTERM starts a drain, which gives up after 300 s.
      terminationGracePeriodSeconds: 330
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 1000
        fsGroup: 1000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      # Pods on one machine hold no copies for each other.
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: upwell}
      containers:
        - name: node
          image: upwell
          # Flags for `upwell node` may follow.
          args: [/scripts/start]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: SERVICE, value: upwell}
            - {name: DATA_DIR, value: /data/node}
            - {name: RUN_DIR, value: /tmp}
            - {name: UPWELL_KEY_FILE, value: /key/cluster.key}
            - {name: UPWELL_ADDRESS, value: "upwell:7733"}
          ports:
            - {name: cluster, containerPort: 7733}
            - {name: http, containerPort: 7734}
          # The node sizes itself by the limits. Equal requests and whole cores let the kubelet give it cores of its own.
          resources:
            requests: {cpu: "8", memory: 32Gi}
            limits: {cpu: "8", memory: 32Gi}
          # An hour: a pod waits here until the cluster is founded, and a node checks all of its files as it starts.
          startupProbe:
            httpGet: {path: /healthz, port: http}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 1800
          # Patient, since the cluster itself works round a silent node within seconds.
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            periodSeconds: 5
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            # The default seccomp profile allows pidfd_getfd only with this one, and a snapshot needs that call to hold
            # a worker's child processes. No process has the capability itself, since none runs as root.
            capabilities: {drop: [ALL], add: [SYS_PTRACE]}
          volumeMounts:
            - {name: data, mountPath: /data}
            # An actor's snapshot may need the libraries of the image before an update, which are kept here.
            - {name: data, mountPath: /var/tmp, subPath: var-tmp}
            - {name: key, mountPath: /key, readOnly: true}
            - {name: scripts, mountPath: /scripts, readOnly: true}
      volumes:
        - name: key
          secret: {secretName: upwell-key, defaultMode: 288} # 0440
        - name: scripts
          configMap: {name: upwell-scripts, defaultMode: 365} # 0555
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: upwell
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: upwell}
