# A `close` failed for another program's append, and the second try doubled a record

Date: 2027-01-06. Status: current.

## How it showed

A program's append was saved. The home then filled up, and another program appended to the same file. The first one's `close` failed, so it wrote its record again.
A tester of faults on the client's side found this.

## The cause

Every `close` of a writer saves the file's whole draft, and it reported a failure even if nothing in the draft had come through its descriptor.

## The fix

Such a `close` still tries to save, but succeeds either way. The draft stays, and those who wrote it hear of a failure at their own `close` or `fsync`.
A file that has never been saved still fails every `close`, and `fsync` still answers for the whole file.

## The test

`TestACloseDoesNotFailForAnothersUnsavedAppend`.

## What it costs

A successful `close` says nothing of what other descriptors have written.
