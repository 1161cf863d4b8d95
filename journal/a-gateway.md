# A gateway for HTTP and WebDAV

Status: all but the handling of properties is replaced by [judging a request at its save](judging-a-request-at-its-save.md).

Tools that speak HTTP could not fetch a release. `golang.org/x/net/webdav` has the protocol, but it is written for a local disk:

- It closes a file even if the body was cut short, and checks no `If-Match`.
- It removes a destination before it knows that the move or the copy will succeed.
- It calls most errors "not found", and leaves an entry that fails out of a listing.

A file system that saves at each call would inherit all three. Writing the methods again would mean writing locks and XML again. So each request gets a file system that only collects changes and errors,
and an answer that is held back. The changes are then one update, behind a check of the version that the request's condition named. `GET` does not use the package.

`If-Modified-Since` is ignored. Reproducible builds give all releases one date, and a link that is turned back leads to an older one, so either would give a false 304.

## What was wrong

- An empty `PUT` answered 201 and saved nothing: an empty body has a `WriteTo`, so `io.Copy` never called the file. Only rclone showed that.
- The package locks a name for the length of every write, so of eight writers two got 423. That lock now ends at once.
- It ignores the ETags in WebDAV's own `If` header, which litmus showed.
- It takes a prefix with an empty namespace, as does Go's own parser. The gateway now looks for that first.

## Why there are no shared locks

The package refuses one while it parses the request, prints `exclusive` in every answer, and has no scope in the interface of its locks.
Getting around it means forging the request that it sees, editing the XML that it writes, and replacing its table of locks. That is writing `LOCK` again, for one test.
RFC 4918 lets a server choose its kinds of lock, and `supportedlock` says truly that it has only exclusive ones.

## Speed

[The figures](../docs/benchmarks.md#contents) are ahead of `rclone serve`, but for a large `GET`. `http.ServeContent` reads 32 KB at a time, so a range of 64 KB took two or three round trips in a row, and each read of a stream went through all that was being fetched ahead.
It now reads up to 1 MB at once. That was not timed alone. A large `GET` still takes 2.6 times as long as rclone's, which sends from the kernel's cache and checks nothing, and twice as long as `get`. We did not find out why; it reads ahead only as far as it has come, and it is paced.
