# Identities that expire, are shared, or come from another issuer

## An expired leader

Certificates are checked at the handshake only. A leader whose certificate has expired keeps Raft's connections, and so its quorum, and completes no new handshake:
an executor that restarted could not reach it. A jump of its clock does the same, because every other certificate then looks invalid.

- Closing its connections at the expiry would let Raft replace it. But all nodes' certificates are usually issued together, and that would stop a cluster which still serves its connected executors.
- Handing over whenever a handshake fails on a date would let one expired executor move the leadership around.
- **The leader checks its own certificate, and compares its clock with the members' (chosen).** It hands over to a member without the problem. The delay doubles with each attempt, up to ten minutes,
  because members that it cannot poll may have the same problem. Only a majority that agrees on a time overrules its clock.

The comparison of clocks has a unit test only, since a time namespace does not shift the wall clock.

## Two executors with one name

Storage keeps one session per name, and a renewal releases every pin that it does not list. So a cloned machine released the original's pins, and the other way round.

A new instance cannot be refused, because that is also how a replacement with an empty disk starts. Recording the instance in the renewal would need a replicated rule, would detect a duplicate
only after a minute, and would do so after the first release. Instead each executor reports to the leader's memory every 5 s, and before each renewal:

| the leader has heard | the executor |
| --- | --- |
| no other instance for 20 s | renews and releases |
| another, but not since this one's first report | renews without releasing: the other may have ended |
| another since then | also fails `/readyz`, and both sides log it |

An instance is a hash of the boot ID and of the data directory's inode. A restart or a new container keeps it, so those release at once as before, and a cloned disk image does not.
A random ID in the data directory would have been cloned too. Reports cost the leader 200 small requests a second with 1,000 executors.
A duplicate that starts within 5 s of an election can still release the other's pins once. Those mounts keep their changes, and need a rebase.

## Another issuer

The profile is that of the cluster's own certificates, so storage needed no second way to read a name. Servers used to accept any certificate of a trusted CA, which is wrong once that CA
also serves other systems. They now check the cluster's ID and the role.

An issuer may replace the certificate and the key one after the other, so the last matching pair stays in use. The alert on expiry fired three weeks ahead, which is always for a certificate of one day.
It now also waits for the last fifth of the validity.
