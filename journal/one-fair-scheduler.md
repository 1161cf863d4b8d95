# One fair scheduler

Date: 2027-01-10. Status: current.

## The problem

A device counted as a flood if it made four times the updates of the average device, and was then held to four updates on their way, or a few more while delays stayed "usual".
Among 1,000 users the average is three a second, so every build machine was a flood. And at the peak delays are never usual, since devices wait for a CPU.
With six machines making 60% of the peak's updates, 10,241, 5,944 and 7,616 operations failed in three runs of 15 s.

The rule before it, a quarter of all updates, [let four equal flooders through](bugs/four-flooders-meet-only-the-ration.md). Both ask who is a flood.
The better question is whether anything is scarce, and if so who has had more than an equal share of it.

## The design

Package `fair` keeps one account for each user. Every node applies every save, so each charges the time that an entry took to the users in it, and the nodes agree without messages.
Debts are paid off as by an ideal processor that has three quarters of the time and serves all debtors alike. A user's window shrinks as the debt grows.
