<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
<GrpHdr><MsgId>pain</MsgId><CreDtTm>2026-01-05T09:00:00Z</CreDtTm><NbOfTxs>3</NbOfTxs></GrpHdr>
<PmtInf><PmtInfId>batch</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>2026-01-05</Dt></ReqdExctnDt>
<DbtrAcct><Id><IBAN>DE07512108001245126162</IBAN></Id></DbtrAcct>
<CdtTrfTxInf><PmtId><EndToEndId>pain-1</EndToEndId></PmtId>
<Amt><InstdAmt Ccy="EUR">11.00</InstdAmt></Amt>
<CdtrAcct><Id><IBAN>DE02120300000000202051</IBAN></Id></CdtrAcct><RmtInf><Ustrd>Rent</Ustrd></RmtInf></CdtTrfTxInf>
<CdtTrfTxInf><PmtId><EndToEndId>März-2</EndToEndId><UETR>00000000-0000-4000-8000-000000000001</UETR></PmtId>
<Amt><InstdAmt Ccy="EUR">12.00</InstdAmt></Amt>
<CdtrAcct><Id><IBAN>DE02120300000000202051</IBAN></Id></CdtrAcct><RmtInf><Ustrd>Rent</Ustrd></RmtInf></CdtTrfTxInf>
<CdtTrfTxInf><PmtId><EndToEndId>NOTPROVIDED</EndToEndId><UETR>00000000-0000-4000-8000-000000000002</UETR></PmtId>
<Amt><InstdAmt Ccy="EUR">13.00</InstdAmt></Amt>
<CdtrAcct><Id><IBAN>DE02120300000000202051</IBAN></Id></CdtrAcct><RmtInf><Ustrd>Rent</Ustrd></RmtInf></CdtTrfTxInf>
</PmtInf></CstmrCdtTrfInitn></Document>
