# Commissioning as root stopped the site's next start

- **Found by** a model tester of the operator's tools.
- **Symptom.** With a umask of 077, the site's user could not read the profile.
- **Cause.** The file belonged to root.
- **Fix.** It goes to the owner of its directory, like a restored file.
- **Test.** `profile_belongs_to_the_owner_of_its_directory`, which shows the bug only when root runs it.
- **Cost.** None.
