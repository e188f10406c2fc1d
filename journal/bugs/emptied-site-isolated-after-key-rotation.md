# A node stayed isolated after its neighbors were rekeyed or replaced

- **Found by** model testers of the core and of storage.
- **Symptom.** An emptied or returning site could not reconnect without a file from `fleet export`. Gateways that were all rekeyed while they were down had no link to any site.
- **Cause.** Updates needed a link, and a link needed the updates.
- **Fix.** A node offers its updates to each neighbor whose link is down, in one-way Noise messages to that neighbor's key. The recipient needs no trust in the sender, because the authority has signed the updates.
- **Rejected.** Accepting old keys for a link would undo a rekey. A restricted link would need a second link state in the rounds at both ends.
- **Tests.** `emptied_site_gets_the_updates_from_a_rekeyed_neighbor_and_no_stranger_does`, `sealed_message_reaches_only_the_neighbor_whose_handshakes_fail_and_at_a_limited_rate`
- **Cost.** After the first change of the manifest, about 100 bytes every 2 s per link that is down. Junk can cost 200 Diffie-Hellman operations a second, and delay this path while it lasts. Whoever knows a node's public key and address can learn its revision.
- **Remains.** A site without an address knows only its old neighbors' addresses, and no new neighbor can reach it. If none of them is left, no datagram can flow, and it needs `fleet export`.
