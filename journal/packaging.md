# Packaging, and narrower tokens

A trial by a model, playing a chain's engineer, found nothing to install, and that Prometheus's token could read customers.

## The image has no base

| option | verdict |
|---|---|
| A Dockerfile on a distribution's image | It needs an engine and a registry, and the tests have neither. Nothing would ever have run it. |
| A static build with musl | It is a second build, with another allocator than the one that was measured. |
| **The program and the libraries that `ldd` names, packed by `umoci`** | Chosen. It needs no root, and is 37 MB. The test runs it in `bwrap`, as its user and read-only. |

## One StatefulSet for each role

One for each role and zone would give every node its zone on any Kubernetes. But Helm updates all sets at once, so three hubs in three zones would restart together.
The chart spreads one set, and reads the zone from the pod's label, which needs Kubernetes 1.35.

## The alerts

`promtool` showed that the manual's `rate(...[1m])` never fires if Prometheus scrapes once a minute, which is its default. The rules look at two minutes.
The dashboard's test asks a real Prometheus for each query, since a name can exist while a label in its selector or legend does not.

## The metrics token is a prefix that no name has

| option | verdict |
|---|---|
| A claim `metrics_only` beside `--all` | Release 0.6 ignores claims that it does not know, and would serve every volume. |
| A third kind of scope | 0.6 refuses the token. But revoking one would put that kind in the object `revoked`, which 0.6 could then not read. |
| **The prefix `(metrics only)`** | Chosen. 0.6 finds that it covers nothing, and reads its revocation. |

## A token's file

The client reads the file for each new connection or gRPC call, and keeps the last token while the file is empty, as it is during `fencepost token > FILE`.
A node ends a feed when its token expires, so a refusal is now tried again. One more try for each new token would not do: it could go out on the old session, just before that ends. So the tries go on for 2 s.

## An index that locks the extension out

The trial asked for a refusal. But such an index is right for a shop that uses only SQL over HTTP, frameworks make them, and a node cannot know whether a till will use the extension.
So `fencepost sql` warns, as `migrate` did. The protocol gives a driver no warnings, so the node also logs it and counts it, and an alert fires.
