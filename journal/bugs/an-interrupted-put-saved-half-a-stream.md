# An interrupted `put` saved half a stream

Date: 2027-01-06. Status: current.

## How it showed

Ctrl-C on `producer | forkguard put - /f` often replaced a good `/f` with the part that had been produced. A tester of the clients found this at commit cec7ac7.

## The cause

The signal kills the producer too, which closes the pipe. `put` could read that end and sign its update before Go had told it of its own signal.

## The fix

At the end of an input that is no regular file, `put` waits 5 ms, and then for any signal that Linux or Go's runtime is still delivering. If there was one, it saves nothing.

## The test

The scenario `interrupted-put-saves-half-a-stream`.

## What it costs

Such a `put` takes 5 ms longer. As with any program in a pipeline, a producer that alone dies looks like one that has finished.
