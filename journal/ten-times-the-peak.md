# Ten times the peak, on separate machines

Date: 2027-01-08. Status: current.

## The first question

One machine of 32 cores is [84% busy at the peak](timing-pins.md), and most of that is the clients. So it shows only that CPU runs out, and cannot show what gives way first when every user has CPU to spare:
applying, the vouchers' replay, the pins, the vector or the log. Nor can it hold 25,000 users. Which is it, with 4,000 users and with 25,000, and at what multiple?

The smallest cluster that can say: ten nodes of 8 cores, and 24 such machines for the users, who need 16 cores for each multiple.
