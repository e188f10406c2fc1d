# TRUST-5: any local user commanded the fleet through the station

- **Found by** a model that read the manual's caveats.
- **Symptom.** A process of the user `nobody` connected over loopback and had 3 MW delivered, with or without `--allow-peer`.
- **Cause.** The station always admitted loopback.
- **Fix.** With `--allow-peer`, only those addresses connect. Without it, the station looks up the socket's owner, and admits only
  its own user and root, who can read the key anyway. The kernel lists a closed socket as root's, so only an open one counts.
- **Rejected.** Requiring `--allow-peer 127.0.0.1` for a local master would reopen the hole for everyone who has one.
- **Tests.** `only_the_named_peers_are_allowed` and `default_admits_only_open_sockets_of_the_station_user_and_root`.
- **Cost.** A local master of another user, or beside `--allow-peer`, needs `--allow-peer 127.0.0.1`.
