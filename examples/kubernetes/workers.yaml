# This manifest passes Kubernetes' schema, but has not been applied to a cluster.
#
#   kinetic credentials credentials
#   kubectl create secret generic kinetic-credentials --from-file=credentials
#   kubectl apply -f workers.yaml
#   kubectl logs --follow job/kinetic-monitor
#
# The result is checkpoints/final on the volume kinetic-output. Then release the workers, which a StatefulSet would
# restart after `kinetic stop`:
#
#   kubectl scale statefulset kinetic --replicas=0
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
  replicas: 50  # 48 replicas and 2 spares
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: kinetic}
  template:
    metadata:
      labels: {app: kinetic}
    spec:
      # A secret's files belong to root. fsGroup lets another user read them, and write to the data volume.
      securityContext:
        runAsNonRoot: true
        runAsUser: 1000
        runAsGroup: 1000
        fsGroup: 1000
        # By default, each mount changes the owner of every file, after which the volume counts as a restored copy.
        fsGroupChangePolicy: OnRootMismatch
      # Nothing is saved unless the workers span cluster.durable_copies nodes.
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: kinetic}
      containers:
        - name: worker
          image: kinetic-trainer
          # Pods on one node fail together, so the node is the failure domain.
          command: [kinetic, worker, /job/job.toml, --data-dir, /data, --port, "7000", --failure-domain, $(HOST_NAME)]
          env:
            - {name: HOME, value: /tmp}
            - name: HOST_NAME
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
            # The default of --zone. Since 1.35, Kubernetes copies this label from the node; before, it is empty.
            - name: KINETIC_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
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
          secret: {secretName: kinetic-credentials, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 10Gi}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: kinetic-output
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 10Gi}
---
# The monitor evaluates the model, and takes the periodic checkpoints and the final one.
apiVersion: batch/v1
kind: Job
metadata:
  name: kinetic-monitor
spec:
  backoffLimit: 6
  # An eviction or a preemption does not count as a failure.
  podFailurePolicy:
    rules:
      - action: Ignore
        onPodConditions:
          - {type: DisruptionTarget, status: "True"}
  template:
    spec:
      restartPolicy: Never
      securityContext: {runAsNonRoot: true, runAsUser: 1000, runAsGroup: 1000, fsGroup: 1000}
      initContainers:
        - name: wait-for-job
          image: kinetic-trainer
          command: [sh, -c, until kinetic status /job/job.toml; do sleep 5; done]
          volumeMounts:
            - {name: job, mountPath: /job}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      containers:
        - name: monitor
          image: kinetic-trainer
          command: [kinetic, monitor, /job/job.toml, --output, /output]
          env:
            - {name: HOME, value: /tmp}
          resources:
            requests: {cpu: "1", memory: 2Gi}
          volumeMounts:
            - {name: job, mountPath: /job}
            - {name: credentials, mountPath: /credentials, readOnly: true}
            - {name: output, mountPath: /output}
      volumes:
        - name: job
          configMap: {name: kinetic-job}
        - name: credentials
          secret: {secretName: kinetic-credentials, defaultMode: 0440}
        - name: output
          persistentVolumeClaim: {claimName: kinetic-output}
