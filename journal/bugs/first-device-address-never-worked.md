# A site kept a device's address that had never worked

**Found by** a model tester of the energy path, with `first_address_that_never_worked_stays.py`. The [preferred address](device-address-stays-unreachable.md) had brought this bug of 0.2.0 back.

**Symptom.** A site that started while its battery's name had only an IPv6 address never connected, although the name later had the working IPv4 address too.

**Cause.** The first lookup's address counted as the one that had last worked.

**Fix.** Only a complete poll makes an address the preferred one. Until then, the driver tries the name's addresses in turn after five failures. The earlier retries keep the address, so a device's short restart delays no stop.
Always using the name's first address would have the same bug with the addresses in the other order.

**Test.** `address_that_has_never_worked_is_replaced_although_its_host_name_has_it` failed without the fix. On real processes, the script passes, and so do `resolver_keeps_unreachable_address.py` and `short_restart_tries_unreachable_addresses.py`.

**Cost.** If a device with several addresses is down at the site's start, the first connection can take 6 s longer per address that drops packets, and the log has a line for each change of the address.
