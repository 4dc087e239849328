# Judges one service on each node that runs a replica of it. See docs/watch.md.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: tailbound-watch
spec:
  selector:
    matchLabels: { app: tailbound-watch }
  template:
    metadata:
      labels: { app: tailbound-watch }
      annotations: { prometheus.io/scrape: "true", prometheus.io/port: "7409" }
    spec:
      # It finds the service among the node's processes, and enters its network namespace.
      hostPID: true
      automountServiceAccountToken: false
      containers:
        - name: watch
          image: localhost/tailbound # Build it from the Containerfile beside this file.
          imagePullPolicy: IfNotPresent
          command: [/usr/bin/tailbound, watch, --wait, --quiet, "--metrics-listen=0.0.0.0:7409"]
          args:
            - --port=8080 # The service's containerPort.
            - --promise=p99 under 25 ms at 500 rps
            # With the kubelet's cgroupfs driver, this is /host/cgroup/kubepods/besteffort.
            - --batch=/host/cgroup/kubepods.slice/kubepods-besteffort.slice
            # This throttles every BestEffort pod on the node, those of kube-system too.
            # - --enforce
          ports:
            - { name: metrics, containerPort: 7409 }
          securityContext: { privileged: true }
          # A request keeps this pod out of the slice that it throttles.
          resources:
            requests: { cpu: 50m, memory: 64Mi }
          volumeMounts:
            - { name: cgroups, mountPath: /host/cgroup }
            # If the whole container is killed, the next one finds here what to put back.
            - { name: state, mountPath: /run/tailbound-watch }
      volumes:
        - name: cgroups
          hostPath: { path: /sys/fs/cgroup, type: Directory }
        - name: state
          hostPath: { path: /run/tailbound-watch, type: DirectoryOrCreate }
