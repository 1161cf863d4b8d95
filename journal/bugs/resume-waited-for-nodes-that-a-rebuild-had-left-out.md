# Resume waited for nodes that a rebuild had left out

Date: 2027-01-09. Status: fixed.

Found by an independent test of recovery. Its audit needed cold history that only destroyed nodes had, and the alarmed administrator could not remove those.

**Cause.** A block counts as lost only once every node that is not removed has denied it.

**Fix.** A rebuild records which nodes it left out, until each calls again. History that only those could have is called lost to clients. Nodes still treat it as merely out of reach, so collection frees nothing on that ground.

**Tests.** `nobody-can-resume-after-a-rebuild-that-lost-old-history`.
