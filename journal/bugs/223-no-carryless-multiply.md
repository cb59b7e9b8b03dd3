# Every program dies on a processor with SSE4.2 but no carry-less multiplication

Status: fixed

**Found by** a model that wrote none of the code, testing the clients and links.

**How it showed.** Under `qemu-x86_64 -cpu Nehalem`, `status`, `list` and `verify` died of SIGILL. Older and newer models worked. It was seen only emulated. Virtual machines of the level x86-64-v2 have such a processor.

**Cause.** ISA-L 2.30 picks its CRC code by SSE4.2, and that code uses PCLMULQDQ.

**Fix.** Without that instruction, both checksums use the library's table code.

**Test.** `test_other_processors.py` verifies a run on four emulated models, which covers each codec's reading too. No test receives UDP packets on them.

**Cost.** Reasoned: one more branch for each checksum.
