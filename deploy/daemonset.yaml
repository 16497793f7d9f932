# An executor on every Kubernetes node. docs/containers.md explains it, and says how far it was validated.
# Set the image and the storage addresses, and give each node its own certificate in /etc/snapws/identity.
apiVersion: v1
kind: Namespace
metadata:
  name: snapws
  labels: {pod-security.kubernetes.io/enforce: privileged}
---
# Replacing a pod ends all of its containers, so the device server has a pod of its own.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: snapws-devices, namespace: snapws}
spec:
  # Its end fails the reads of mounts. Delete a node's pod only after `snapws drain --wait`.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: snapws-devices}
  template:
    metadata:
      labels: {app.kubernetes.io/name: snapws-devices}
    spec:
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      containers:
        - name: devices
          image: localhost/snapws:latest
          imagePullPolicy: IfNotPresent
          args: [device-server, --persistent, /var/lib/snapws/executor]
          # Without a device plugin, only a privileged container can open /dev/fuse.
          securityContext: {privileged: true, readOnlyRootFilesystem: true}
          resources:
            requests: {cpu: 100m, memory: 128Mi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/snapws/executor}
      volumes:
        - {name: data, hostPath: {path: /var/lib/snapws/executor, type: DirectoryOrCreate}}
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: snapws-executor, namespace: snapws}
spec:
  # Two executors cannot share a data directory, so the old pod ends first. Mounts keep working in between.
  updateStrategy:
    type: RollingUpdate
    rollingUpdate: {maxSurge: 0, maxUnavailable: 10%}
  selector:
    matchLabels: {app.kubernetes.io/name: snapws-executor}
  template:
    metadata:
      labels: {app.kubernetes.io/name: snapws-executor}
    spec:
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      # The executor must see its callers, and every process that may use a mount.
      hostPID: true
      containers:
        - name: executor
          image: localhost/snapws:latest
          imagePullPolicy: IfNotPresent
          args:
            - executor
            - --external-device-server
            - --backend=overlay
            - --cert-file=/etc/snapws/identity/tls.crt
            - --key-file=/etc/snapws/identity/tls.key
            - --ca-file=/etc/snapws/identity/ca.crt
            - --metrics-listen=:7411
            - --log-format=json
          env:
            - {name: SNAPWS_STORAGE_ADDRESS, value: "10.0.1.10:7400,10.0.2.10:7400,10.0.3.10:7400"}
          ports:
            - {name: peers, containerPort: 7401}
            - {name: metrics, containerPort: 7411}
          # Kubernetes allows Bidirectional propagation only to a privileged container.
          securityContext: {privileged: true, readOnlyRootFilesystem: true}
          resources:
            requests: {cpu: 500m, memory: 1Gi}
            limits: {memory: 4Gi}
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 5
          volumeMounts:
            - {name: data, mountPath: /var/lib/snapws/executor}
            - {name: socket, mountPath: /run/snapws}
            - {name: runs, mountPath: /srv/runs, mountPropagation: Bidirectional}
            - {name: cgroups, mountPath: /sys/fs/cgroup}
            - {name: identity, mountPath: /etc/snapws/identity, readOnly: true}
      volumes:
        - {name: data, hostPath: {path: /var/lib/snapws/executor, type: DirectoryOrCreate}}
        - {name: socket, hostPath: {path: /run/snapws, type: DirectoryOrCreate}}
        - {name: runs, hostPath: {path: /srv/runs, type: DirectoryOrCreate}}
        - {name: cgroups, hostPath: {path: /sys/fs/cgroup, type: Directory}}
        # A Secret would give every node the same name.
        - {name: identity, hostPath: {path: /etc/snapws/identity, type: Directory}}
