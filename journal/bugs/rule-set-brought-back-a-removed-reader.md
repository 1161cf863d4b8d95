# `rule set` brought back a removed reader

Date: 2027-01-06. Status: current.

## How it showed

One administrator took a user out of a directory's readers, while another changed only its writers. Both commands succeeded, and that user could read files that were saved afterwards.
A tester of the operator's tools found this at commit cec7ac7.

## The cause

The command read the rule, changed the given fields, and then set all of it. When another amendment got in first, only the last step was repeated.
The author of the fix found the same mistake in `approve`. It checked that a request's user was new, and then enrolled it. If another administrator added that user in between, a stranger got a device in her name.

## The fix

`Client.ChangeRule` and `Client.EnrolIf` take a function that is called for each policy on which the amendment is made. The two commands use them.

## The tests

The scenario `rule-set-brings-back-a-removed-reader`, `TestAChangeOfWritersBringsBackNoReaderWhoIsRemovedMeanwhile` and `TestAnEnrolmentIsCheckedAgainAfterAnotherAdministratorsAmendment`.
The race in `approve` was not reproduced with the command itself.

## What it costs

The `client` package has two more methods.
