# Telling versions

Date: 2027-01-08. Status: current.

**The problem.** A client that met a node of another protocol could not say which side to upgrade, and `cluster status` showed that node as down with no reason.

**Options.** The plan set aside archive call 24. That cannot work: the archive's name changes with each protocol, so the handshake fails before any call.
A field in the node's status has the same fault. So nodes offer `forkguard/version`, whose name and message never change. It costs `cluster status` one more
handshake for each node. A node that lacks it is older than 0.1.0. Call 24 stays unused.

**Data of 0cdb90b** has signed settings with one number fewer, under the same version of apply. Opening it in place would need a second decoder and verifier.
Copying the files with the old program needs neither, but leaves history, users and rules behind. Its genesis is recognised by that missing number.
