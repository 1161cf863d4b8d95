# Refusing mistyped exclusions

Date: 2027-01-10.

**Problem.** An independent test made `--exclude` flags from a list that Windows had saved. Each pattern ended in a carriage return and matched nothing, so `put -r --delete` saved `.env`, removed `uploads/`, and exited with 0.
rsync does the same, and so it does for `./build`, `src/.env`, `*.{o,a}` and `!keep.o`.

| option | |
| --- | --- |
| Warn at the end of a pattern that matched nothing | Too late for the secret. And most lines of a shared list match nothing. |
| Repair the pattern | A guess, and for `a,b` or `a/**/b` one that would silently leave out files that used to be saved. Only a list's encoding, line ends and outer spaces are repaired. |
| Refuse all that looks odd | `My Files`, `*,v` and `src/gen` are right more often than not. |
| **Refuse by the text where that is sure, and else ask the trees** | Chosen. |

A pattern is in doubt if it has a second reading. Only then are both trees walked by name, before anything changes. It is refused if it matches nothing while the second reading would exclude something more.
So a job that has run for months can be refused on the day when such an entry appears, which is the day on which it would have leaked.

`a/**/b` is refused even if it matches, since git and rsync differ on `a/b` itself, and the pattern does not say which was meant.

**Not tried:** a second reading that ignores case. Every pattern would have one, so every transfer would walk twice, and `*.C` and `*.c` do differ.
