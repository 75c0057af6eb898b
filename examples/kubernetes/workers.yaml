# Untested: this manifest has not been applied to a Kubernetes cluster.
#
#   kinetic credentials credentials
#   kubectl create secret generic kinetic-credentials --from-file=credentials
#   kubectl apply -f workers.yaml
#
# The image needs Python 3.11 or later with Kinetic installed, and an etcd cluster must answer at cluster.store.
apiVersion: v1
kind: ConfigMap
metadata:
  name: kinetic-job
data:
  job.toml: |
    model.stages = 12
    data.microbatch_frames = 256
    training.total_frames = 200_000_000
    training.microbatches_per_step = 64
    cluster.replicas = 4
    cluster.store = "etcd://etcd-0.etcd:2379,etcd-1.etcd:2379,etcd-2.etcd:2379/speech"
    cluster.credentials = "/credentials"
---
apiVersion: v1
kind: Service
metadata:
  name: kinetic
spec:
  clusterIP: None
  selector: {app: kinetic}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: kinetic
spec:
  serviceName: kinetic
  replicas: 50  # 48 replicas and 2 spares; scale to 0 after `kinetic stop`
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: kinetic}
  template:
    metadata:
      labels: {app: kinetic}
    spec:
      containers:
        - name: worker
          image: kinetic-trainer:0.2.0
          # Pods on one node share its fate, so the node is the failure domain.
          command: [kinetic, worker, /job/job.toml, --data-dir, /data, --port, "7000", --failure-domain, $(HOST_NAME)]
          env:
            - name: HOST_NAME
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
          resources:
            requests: {cpu: "1", memory: 2Gi}
          volumeMounts:
            - {name: job, mountPath: /job}
            - {name: credentials, mountPath: /credentials, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - name: job
          configMap: {name: kinetic-job}
        - name: credentials
          secret: {secretName: kinetic-credentials, defaultMode: 0400}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 2Gi}
