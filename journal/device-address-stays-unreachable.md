# A site kept a device's unreachable address

**Found by** a model tester that checked its record of requests, with `resolver_keeps_unreachable_address.py`. The [new lookups](device-names-resolved-once.md) had caused it.

**Symptom.** After one lookup with only an IPv6 address, a site never reconnected to its battery, which listened on IPv4.

**Cause.** The driver kept its address whenever a lookup contained it.

**Fix.** From the second consecutive failure on, the addresses of a name take turns.

**Test.** `unreachable_address_yields_to_each_other_address_of_its_host` failed without the fix. The script passes.

**Cost.** A device that returns may first be tried at its other addresses.
