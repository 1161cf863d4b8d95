# One decoder for pasted text

Date: 2027-01-08. Status: current.

**The problem.** Notes survived mail. Invitations survived wrapping but not quoting, and a file of requests neither: there were three readers.

Stripping `>` and joining lines cannot tell where a request ends and "Regards" begins. A new form with a length or an end line would leave the words that are in people's mail unread.
But a word already ends in a checksum of 64 bits. `pasted` keeps only the characters of the alphabet, as the reader of notes did, and ends the word where the checksum fits.
The hash runs on from byte to byte, so the search is linear. The header has a colon, which no body can, so servers who choose some of an invitation's bytes cannot start another word with them.

**The cost.** `approve` used to refuse any line that was no request, and now passes over prose. A damaged request is still refused, but one whose header is gone is not noticed; `approve` prints whom it has enrolled.
