# A moved read's URL lacked the receipt of its credentials

- **Found by:** An independent tester, from the code.
- **Symptom:** Its next poll would get status 503 in an outage of the LDAP server, although the credentials had been accepted.
- **Cause:** The record of a move stores the new path without a receipt, and the reply added none.
- **Fix:** The reply adds the receipt of the poll.
- **Cost:** None.
- **Test:** `LostClusterTest.aMovedReadKeepsTheReceiptOfItsCredentials`.
