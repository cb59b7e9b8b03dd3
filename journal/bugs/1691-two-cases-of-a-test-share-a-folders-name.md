# 1691: two cases of a test share a folder's name

`test_up_refuses_to_leave_the_packages_folder_behind` failed whenever its two cases ran at once: 3 or 4 times of 6 with three workers, and never with one.
Each has a `/var/lib/pluck` of its own, in a mount namespace. But a storage node claims its folder by name for the whole machine, so the second cluster was refused.
Tests are dealt by their durations, which makes two like cases neighbours. They now take turns, and assert what they did.
