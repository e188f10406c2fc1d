# Idle HTTP clients locked others out

- **Found by** model testers, as leads.
- **Symptom.** At a limit of 256 file descriptors, 260 idle connections blocked every client. An event subscriber that stopped reading kept its slot.
- **Cause.** The limit of 512 connections assumed 1,024 descriptors. A subscription ended only when its body was polled, which a full socket prevents.
- **Fix.** Connections take at most half of the descriptors. A task of its own ends a subscription that is 64 items behind its full socket.
- **Tests.** `idle_connections_lock_no_client_out_at_a_low_descriptor_limit` and `stream_that_is_not_read_gives_up_its_subscription`.
- **Cost.** None.
