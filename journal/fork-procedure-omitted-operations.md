# The fork procedure did not list address updates and withdrawals

**Found by** a review of the code.

**How it showed.** A successor has the addresses and deposits of the exported block. Step 9 told members to repeat only the discarded operations that added something, so a moved node kept its old address,
and a partial withdrawal stayed bonded. No funds are lost, and `later-transfers*.csv` lists both operations.

**Cause.** The export carries over only those later operations that remove authority. The docs did not name these two among the others.

**Fix.** The docs name them. The export is unchanged: the branches can disagree on an address, and a withdrawal on one branch must not lower the stake that the members have agreed on. There is no test.
