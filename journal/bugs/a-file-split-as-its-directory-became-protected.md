# A file split in two as its directory became protected

Date: 2027-01-06. Status: current.

## How it showed

A file was new and open on a mount while its directory became protected. A second descriptor then got another inode, and one `close` erased the other's write. Lying servers and two outsiders could also divert that
file to one of their own, once a writer had removed it. A tester of the mount's fixes found both. They were in commit cec7ac7.

## The cause

The mount recorded whether the file was protected when it was created. Its directory counted as empty until the file's first save, and could get a rule until then.

## The fix

The mount asks again after that save.

## The test

`TestAFileThatIsMadeAsItsDirectoryBecomesProtectedKnowsItsChain`.

## What it costs

Such a file's inode number changes at its first save.
