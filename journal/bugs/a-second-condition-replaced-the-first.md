# A second condition replaced the first

Date: 2027-01-06. Status: current.

## How it showed

In the `client` package, `Write(...).IfVersion(old).IfID(id)` overwrote a newer version, and succeeded. A tester of the clients found this at commit cec7ac7.

## The cause

A change carries one condition, and each of those methods set it.

## The fix

A change that is given two different conditions fails with `ErrInvalid`. The error says to put the other on a `Check`.

## The test

`TestASecondConditionDoesNotReplaceTheFirst`.

## What it costs

A program that meant to replace a condition must build the change anew.
