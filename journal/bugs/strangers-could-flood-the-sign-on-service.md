# Strangers could flood the sign-on service

Date: 2027-01-10. Status: fixed.

**Found by** the manual, which called it a limit.

**Cause.** Any connection cost a handshake, and could cost a call to the provider.

**Fix.** Each address, or IPv6 network, has an allowance of 600 connections that grows by ten a second. A request that proves its caller gives one back. At most 4,096 are open.

**Left.** A stranger with many addresses, or behind a colleague's, can still crowd others out.

**Test.** `TestAStrangerUsesOnlyHisOwnAllowance`, `TestAnAddressWithNoAllowanceIsHungUpOn`.
