# Rewriting the manual, and what goes into spec/

Date: 2027-01-10. Status: current.

**The problem.** The manual had 92,000 words, and many were so compressed that only their authors could read them. The aim is 35,000, in plain sentences, with no true fact lost.

**The rule.** A fact leaves a page only if it is a repetition, is diary, is what `--help` or an error says when it is needed, or is a rule of the protocol or a reason for a design.
Diary goes to the journal, and rules and reasons to [spec/](../spec/README.md). What a user must know or do stays.

| page | words before | after | what left it |
| --- | ---: | ---: | --- |
| history | 4,912 | 2,640 | proofs, the horizon and collection, to `spec/history.md`; old runs, to [expiring-history](expiring-history.md) |
| alarms | 3,950 | 1,775 | the rules of `resume` and `--save-again`, to `spec/recovery.md`; spot checks' odds, to `spec/notes.md` |
| notes | 2,149 | 973 | how notes and receipts are judged, to `spec/notes.md` |
| people | 2,100 | 1,695 | what `--help` says |
| tokens | 1,373 | 1,098 | the worse runs, to [building-tokens](building-tokens.md) |
| root-keys | 1,243 | 1,110 | what errors say |
| threat-model | 5,056 | 3,266 | the comparison with SUNDR, to `spec/sundr.md`; repetitions |
| keys | 3,049 | 961 | all formats, to `spec/encryption.md` |
| attacks | 2,877 | 484 | the tables, to `spec/attacks.md` |
| space | 1,494 | 1,033 | how a purge works, to `spec/history.md` |
| files | 2,021 | 1,676 | the flags, and the mistyped patterns, whose errors say what to write |
| glossary | 1,173 | 1,531 | nothing; it gained the words that it lacked |

**A wrong guess.** The outline expected these pages to fall to about a third. They fell to 58%. Pages that were mostly mechanism shrank most.
Pages of users' facts hardly shrank, since a compressed sentence grows when it is made plain. Moving those facts to spec/ would only have hidden them.

**The list of attacks is not generated.** `dev attack --help` already prints it, so the manual points there. The program does not know which check catches each attack, so that table is still written by hand.

## The second pass

The first pass ended at 56,000 words, by `wc -w docs/*.md`. The second ended at 39,800, of which 2,600 are the bars and dashes of tables and lists.
That is above the aim. The outline had no room for the synced folder, the gateway, sign-on, pipelines, macOS and Windows, which take 3,400.

| what left `docs/` | words | where it is |
| --- | ---: | --- |
| the campaign, the hostile server, the load tool, how to write tests, two paths through the code | about 7,500 | READMEs beside that code |
| the mount's rare cases | about 3,900 | `spec/posix.md` |
| exact rules of limits, storage, history, failover, transfers and caches | about 3,600 | the other pages of `spec/` |
| repeats, and what `--help` says | about 1,200 more than the new links and headings added | nowhere |

So most of the gain is a move, and not a cut. Each reader now has less to pass over, but the project's text as a whole is hardly shorter.

The list of known issues had repeated about 25 limits from the guides and the threat model. It now links to those pages, and keeps the limits that have no other home, and every open bug.
The changelog fell from 7,400 words to 3,800: it keeps the upgrade steps of every release, and [the earlier lists of changes](earlier-releases.md) are here.

**What stands in the way.** A search for pairs of sentences that share half of their words found almost no repeats left in `docs/`, apart from the tutorial and the glossary.
The largest pages are the operator's (4,300 words, with a runbook for each alert), the threat model and the mount's. What is left there is what a user must know or do, so a shorter manual needs a product with fewer exceptions.
Much of `spec/` moved as it was, and is still dense.
