# A disk that fills in mid-write

Nodes keep a reserve, but anything else on the machine can take it. Filling three small tmpfs disks again and
again under load showed two faults, and a reading of the code a third.

- Pebble ends the process when a write to its log or manifest fails. Looking at the free space before each
  checkpoint only narrowed the window. A backup to a full disk died the same way, with a stack trace.
- One failed write of a small block made every later checkpoint fail, until a restart. The node looked well.
- Without checkpoints, applied epochs piled up in memory with no bound.

Who found it was not recorded.

Closing Pebble and opening it again is not open to us: its failure is a panic, on any of its goroutines. So it
is given a file system on which those writes wait for room. Tables are the exception. Pebble survives a failed
one and deletes it, whereas half a table that waited would hold on to the room that the Raft log needs.

Small blocks that find no room stay in memory, where they can be read, and the next checkpoint writes them.
Past 64 MB of those, or 400,000 changes, the node stops applying and sends its clients elsewhere.

A process that is told to stop, or that has yet to start, does not wait: it exits with a message.
