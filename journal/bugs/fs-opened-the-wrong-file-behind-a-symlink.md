# `Client.FS` opened the wrong file behind a symlink

Date: 2027-01-06. Status: current.

## How it showed

With `current -> releases/v2` and `via -> current/../conf`, reading `via` gave `conf`, where a disk gives `releases/conf`. A tester of the clients found this at commit cec7ac7.

## The cause

The target was cleaned as text, which removed `current/..` before that symlink had been followed.

## The fix

The part before each `..` is resolved first, and must be a directory.

## The test

`TestFSResolvesASymlinkBeforeTheDotsAfterIt`.

## What it costs

Each `..` in a target costs one more read.
