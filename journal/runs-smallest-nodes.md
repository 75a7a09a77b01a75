# Everything at once on the smallest nodes

Three nodes of 384 MiB, with heaps of 144 MiB, ran as separate processes on a busy machine. The figures show survival, not speed.
