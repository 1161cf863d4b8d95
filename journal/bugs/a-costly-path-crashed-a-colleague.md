# A costly path crashed a colleague's client

Date: 2027-01-05. Status: current.

## How it showed

One user built a deep path with large directories beside its end. A colleague who walked down it under a lease had his process panic.
A reviewer of the defences against hostile servers found this bug at commit 17496af.

## The cause

A stat that misses the cache also lists ahead. That made the read too large, so it had no answers, and the cache indexed them all the same.

## The fix

The cache passes over such a result, and the stat is asked again alone.

## The tests

`TestListingAheadFailsNoReadOfACostlyPath`.

## What it costs

One more round trip for such a stat.
