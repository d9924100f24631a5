<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
<GrpHdr><MsgId>pain-structured</MsgId><CreDtTm>2026-01-05T09:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>
<PmtInf><PmtInfId>batch</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>2026-01-05</Dt></ReqdExctnDt>
<DbtrAcct><Id><IBAN>DE07512108001245126162</IBAN></Id></DbtrAcct>
<CdtTrfTxInf><PmtId><EndToEndId>pain-3</EndToEndId></PmtId>
<Amt><InstdAmt Ccy="EUR">14.00</InstdAmt></Amt>
<CdtrAcct><Id><IBAN>DE02120300000000202051</IBAN></Id></CdtrAcct><Purp><Cd>SUPP</Cd></Purp>
<RmtInf><Strd><AddtlRmtInf>Invoice 1</AddtlRmtInf></Strd></RmtInf></CdtTrfTxInf>
</PmtInf></CstmrCdtTrfInitn></Document>
