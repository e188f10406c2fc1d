# `site restore --data d/.` failed if `d` did not exist

- **Found by** a model tester of the bills.
- **Symptom.** "No such file or directory".
- **Cause.** The parent of the path `d/.` is that of `d`, so nothing created `d`.
- **Fix.** The trailing dot is removed first.
- **Test.** `restore_creates_a_data_directory_whose_path_ends_with_a_dot`, which I saw fail without the fix. The real command now restores there.
- **Cost.** None.
