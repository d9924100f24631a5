# An unquoted amount with a comma and a unit paid its first digits

- **Found by:** an independent test of payments.
- **Showed as:** `1,250.00 EUR` under `amount,memo` paid 1.00 with the memo `250.00 EUR`.
- **Cause:** the cells were refused only if they joined to a *valid* amount. An invalid amount split into a valid row.
- **Fix:** `checkSplitAmount` joins the amount with the leading digits of the next cell. It refuses any number if the row has a surplus cell or
  the number has a point. Otherwise the rest must look like a unit, so that `100,12 chairs` stays an amount and a memo. The same mistake let a
  delimiter in a text *before* the amount shift it into a blank surplus cell; `checkShiftedAmount` refuses that.
- **Rejected:** refusing every memo that starts with a digit after a whole amount. Such memos are common.
- **Cost:** a whole amount before a memo such as `50 kg` needs quotes or decimals.
- **Tests:** `TestUnquotedAmountWithAUnitIsRefused`, `TestMemoThatStartsWithANumberIsAccepted`.
