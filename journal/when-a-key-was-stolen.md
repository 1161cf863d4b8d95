# Only a person can say when a key was stolen

## The problem

`revoke` names the devices that the revoked key had enrolled, and fails until it is told what to do with them. To keep a founder's change of laptop quiet, it guessed: whatever a key did
before it gave the revoking device its rights was its owner's work. `TestADeviceThatAThiefEnrolledBeforeTheRevokingOneOpensNothing` showed the hole. A thief copies the key and enrols a device,
the owner then enrols her new laptop with the same key, and the revocation succeeds and hands the thief the new keys. Two earlier fixes had narrowed the guess
([one](bugs/a-thief-hid-a-device-behind-an-appointment.md), [two](bugs/a-thief-hid-an-administrator-behind-another-device.md)), and each added a special case.

## Options

| | |
| --- | --- |
| Narrow the guess again | Cannot work. That history is, byte for byte, the one in which the owner enrolled both devices. |
| Ask for a date | It is what people remember. But amendments have no signed time, and an epoch's is the servers' word, who could date the thief's work early. |
| Ask for the first doubtful device, by name | A name can be used again after a revocation, and an appointment has none. |
| Ask for the number of a change | Exact, signed, and the error can print it beside each name. Chosen. |

With no number everything is doubted, so the default is safe.

## What it costs

`trustedUpTo`, `undisputedAppointments` and the special cases for administrators are gone. Revoking a founder's laptop now always fails once, after shutting it out, and lists every colleague whom it enrolled.
One more run with `--appointees keep` or `--stolen-since` ends that. Two scenarios and three tests that replaced a founder's laptop now give that flag.
