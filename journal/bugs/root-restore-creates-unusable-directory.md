# `sudo site restore` left a new data directory to root

**Found by** a model tester of the operator's tools.

**Symptom.** The site's user could not open the restored directory.

**Cause.** A restore gives its files to the directory's owner, and root owned a directory that it had just created.

**Fix.** Each new directory belongs to the owner of its parent, such as `/var/lib/nexbridge`.

**Test.** `new_data_directory_belongs_to_the_owner_of_its_parent`, which failed without the fix. It can fail only as root.

**Cost.** Below a directory of root, nothing names the site's user, so the result still needs `chown`.
