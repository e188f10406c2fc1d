# `fleet upgrade` claimed a conversion that it had not made

- **Found by** a model tester of the bills.
- **Symptom.** On a directory of release 0.2.0, it said that the manifest has the current format, and converted nothing.
- **Cause.** It printed one message for both cases.
- **Fix.** It says that it has signed nothing, and that only a manifest of 0.1.0 needs it.
- **Test.** The repeated `fleet upgrade` in `cli/tests/fleet/authority.rs`.
