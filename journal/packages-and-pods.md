# Packages, and nodes in pods

**Decision.** One tree of files becomes the tarball and, through debhelper, the Debian package. The image installs that package. The chart is one StatefulSet with a node in each zone, and no manifest
ever runs `init`. The node gained three things: a repeatable `init`, a default for `memory_mib` from its cgroup, and `drain_wait`. The rules for old disks are unchanged.

**Status.** In use. No Docker engine, kubelet, running systemd or Grafana was at hand. [The rehearsals](../tests/containers/README.md) say what stood in.

## The problem

There was nothing to install. An operator who tried Kubernetes found that `baseline` refuses the host's tmpfs which the runbook asked for, that `init` failed if it was run again, that a node aimed for 4 GiB
whatever its limit, and that its ports closed 0.27 s after SIGTERM. A chart with the usual defaults is worse than none. Pods that start in order never get past the first, and names that are published on readiness
never resolve. A node that advertises its IP address turns its volume into a copy at each restart, so three restarts at once lose the majority.

The options below were weighed on paper, unless they have a figure.

## Founding

| Way | Why not |
|---|---|
| `start --found-if-new` on the first pod | A lost volume then founds a second cluster |
| A Job that runs `init` on the first pod's claim | That binds one volume to a zone before the pods exist. Another pod can take that zone first, and the founder can then never be scheduled. And Helm runs the Job again after a reinstall |
| The name as a value of the chart | Setting it starts a rollout, which waits for one pod, which waits for the other four. An upgrade that forgets the value takes the name away |
| **Pods wait for a ConfigMap, and the operator runs `init` in one** | Chosen. It costs two commands. A pod that waits with its volume mounted is also what `recover` needs |

`kubectl exec` can lose its connection, so `init` must be repeatable. A marker that says "founding has begun" would let the next `init` wipe the store, and a stale marker would then wipe a real one.
So `init` works in a draft, which is all that it ever deletes, and one rename installs the store. The store notes what was asked for. A repeat with other seeds, another label or another address is still refused,
since it would seem to have taken effect.

## The boot token

`runtime_dir` refuses the mode 1777 of a memory `emptyDir`, but makes a folder of its own inside one, so no code changed. That token outlasts a container and not a pod. We did not look for a way to keep it longer:
a new pod may be on another machine, where it is a reboot indeed. A rollout does not need it, since `/readyz` passes only once every range has admitted the new store.

## One StatefulSet

One for each zone could pin zones, and so allow regions and more nodes. But `helm upgrade` would roll all five at once, and only a controller of our own could order them. With one StatefulSet and anti-affinity, Kubernetes rolls one zone at a time
by itself. The price is five nodes at most, in one region.

## Time

Under `baseline` a pod cannot reach its machine's chronyd. `--source reference` would let one oscillator define the time. So each pod runs `chronyd -x`, which reports the clock's error and its bound, and sets nothing.
The first draft asked it on UDP port 323, which a user with no privileges may not be allowed to bind, so it has a socket in a shared folder. Nodes check a time server's certificate against the name that they dial, so the one Secret lists all five pods.
The time server has no handler for SIGTERM, which a container's first process needs, so tini runs first.

## Memory

`sysinfo` finds the limit under both versions of cgroups. The SQL process shares it, and Kubernetes kills a whole container if one of its processes runs out. So SQL's part is set aside first.
Its 320 MiB come from the 291 that [sql.md](sql.md) measured on a debug build. A query that gets round its budget can still take the container with it.

## Draining

A node already failed `/readyz` and gave its leases away on SIGTERM, and now goes on serving for `drain_wait`. The first rehearsal passed with no wait too, because its stand-in for a load balancer learnt of a deletion
as soon as the pod did. With a lag of 3 s, a rolling restart left 5 requests unanswered with no wait, and none with the chart's 10 s. The default stays zero, since only a load balancer needs it.

## The package

cargo-deb would have had to be compiled on each new machine, and debhelper comes from Debian with the snippets for users and units. Its default restarts a service on each upgrade, and `--no-start` alone still does.
An unattended upgrade would then restart every zone at once, so the package restarts nothing, and its test checks that.
