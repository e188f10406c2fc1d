# A site kept a device's unreachable address

**Found by** a model tester that checked its record of requests, with `resolver_keeps_unreachable_address.py`. The [new lookups](device-names-resolved-once.md) had caused it.

**Symptom.** After one lookup with only an IPv6 address, a site never reconnected to its battery, which listened on IPv4.

**Cause.** The driver kept its address whenever a lookup contained it.

**Fix.** After a failure, the driver uses the address that has last worked if the name has it, and otherwise the name's first.

**Tried and undone.** Trying each address in turn cost 6 s per unreachable one after a device's restart of 0.5 s, and delayed a stop by 12 s. A model tester of the devices found that with `short_restart_tries_unreachable_addresses.py`.

**Test.** `preferred_address_returns_once_its_host_name_has_it_again` covers the choice. It has no counterpart in the old code, on which each of the two scripts showed its bug. Both pass now.

**Limit.** As in 0.2.0, a name's other addresses are not tried while it has the preferred one.
