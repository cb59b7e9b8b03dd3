# A copy of the folder on another machine commands the original

Status: fixed

**Found by** a model that wrote none of the code, trying the limits that the manual admitted.

**How it showed.** A running cluster's folder was copied to a machine with another name, id and address. `run stop` there stopped the original's run.

**Cause.** A copy was recognised only by finding the original's folder at its old path on the same machine.

**Fix.** The host's copy of the configuration notes the machine's id and name. Commands refuse it if the folder has been copied, this is another machine, and that has none of the hosts' addresses.
The machine's identity alone would also have refused a replacement host, and a folder that several machines mount. A copy that 2f0afab made is judged by the other two.

**Test.** `test_run_stop_in_a_copy_on_another_machine_leaves_the_run_going` in `test_outsiders_cannot_stop_a_cluster.py`.

**Cost.** A client machine that was set up by copying a host's whole folder must delete `in-force`, as the message says.
