# A dead pod leaves the list on its supervisor's word

## The problem

A trial by a model, playing a chain's engineer, killed a node together with its disk, as happens to a pod. Its [mark](roll-call.md) stayed, so the next `erase` or `upgrade --finish` needed `--gone`.
A restart removes its own old mark only if it finds the same file under the same boot of the kernel, and a new pod has neither.
From the bucket, a dead node and a paused one look the same, and a paused one must not be overlooked.

## Options

| option | verdict |
|---|---|
| Marks expire, as the trial asked | A pause can outlast any period, and a stopped clock hides it from the node. It would then serve erased states. |
| Any node strikes silent marks with its own address | Behind NAT, or by a slip, two nodes share an address, and one may be paused. |
| A hook in the chart asks Kubernetes which pods exist, and passes `--gone` | It needs a client of that API and a role, helps no `erase` by hand, and knows no more than the StatefulSet does. |
| **The successor strikes them, if its supervisor promises that they have ended** | Chosen, as `--exclusive-address`. |

## The design

A StatefulSet has at most one pod of a name, and makes the next only when the last is known to have ended. That is the proof which the bucket lacks, so the chart passes the option.
Forcing a pod's deletion breaks it, and the manual says that this means the same as `--gone`.

The successor still calls its predecessors, with an empty roll call, and strikes only those that stay silent for 15 s. So a wrong promise with both nodes running strikes nothing, and logs an error.

The first idea was to read every mark to compare addresses. That is 160,000 reads when 400 nodes start together. Now the first half of such a mark's id is a hash of the address, so it takes one listing.
That also means that a node which was started without the option is never struck, nor one of release 0.6.

## What it does not cover

- A pod that dies and gets no successor needs `--gone` once.
- A wrong promise while the other node is paused. That node lists itself again within 5 s of waking.
- It has not run on Kubernetes. `test_only_the_dead_predecessor_is_struck` uses processes.
