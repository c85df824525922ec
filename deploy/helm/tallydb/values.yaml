# docs/operators/containers.md says how to use this chart.

# Required: the image that the Dockerfile makes, with its tag.
image: ""
imagePullSecrets: []

# Required: the hash from `tallydb token root`.
rootTokenHash: ""

# Required: four or more NTP servers nearby. All must smear leap seconds, and in the same way.
timeSources: []

# How many zones, each with one node. It cannot change once the cluster is founded.
zones: 5
# The label that tells the zones of Kubernetes' nodes apart.
zoneLabel: topology.kubernetes.io/zone
clusterDomain: cluster.local

storage:
  size: 100Gi
  # Its volumeBindingMode must be WaitForFirstConsumer. Empty means the default class.
  className: ""

# The node sizes itself by its limit on memory. A limit on CPU would pause it, so it has none.
cpu: 4
memory: 16Gi

# How long a pod that is deleted goes on serving, while load balancers turn away from it.
drainSeconds: 10

# More settings, as TOML: those of `tallydb start --help` that the chart does not set, and `[policy]`.
settings: ""
# More variables for the node, as in a container's `env`, such as the AWS_ ones for an archive.
env: []

podAnnotations: {}
serviceAccountName: ""
nodeSelector: {}
tolerations: []
