# A sound folder fails `verify` when it is read-only or a file is leased

Status: fixed

**Found by** models that wrote none of the code, which tested what Pluck assumes of the kernel.

**How it showed.** `verify --archive` failed after ext4 had gone read-only on an error, and while another program had a lease on a file, as Samba takes them.

**Cause.** A file is synced before it is read past the cache, and such a disk answers `EROFS`. Files are opened without blocking because of pipes, and a leased one then answers `EWOULDBLOCK`.

**Fix.** A reader bears `EROFS`. Nothing is freed against such a folder, since its manifest and its directories must still be synced for that. After `EWOULDBLOCK`, which no pipe gives, the file is opened in the usual way.

**Test.** `test_a_folder_verifies_although_it_has_gone_read_only_or_a_file_is_leased`.

**Cost.** None.
