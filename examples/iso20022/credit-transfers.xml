<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09">
  <CstmrCdtTrfInitn>
    <GrpHdr><MsgId>ACME-2027-001</MsgId><CreDtTm>2027-01-04T09:00:00Z</CreDtTm><NbOfTxs>2</NbOfTxs><CtrlSum>2230.50</CtrlSum><InitgPty><Nm>Müller GmbH</Nm></InitgPty></GrpHdr>
    <PmtInf>
      <PmtInfId>JANUARY</PmtInfId><PmtMtd>TRF</PmtMtd>
      <ReqdExctnDt><Dt>2027-01-04</Dt></ReqdExctnDt>
      <Dbtr><Nm>Müller GmbH</Nm></Dbtr>
      <DbtrAcct><Id><IBAN>DE07512108001245126162</IBAN></Id></DbtrAcct>
      <DbtrAgt><FinInstnId><BICFI>ACMEDEFF</BICFI></FinInstnId></DbtrAgt>
      <CdtTrfTxInf>
        <PmtId><EndToEndId>inv-2001</EndToEndId></PmtId>
        <Amt><InstdAmt Ccy="EUR">1250.00</InstdAmt></Amt>
        <CdtrAgt><FinInstnId><BICFI>BIRCDEFF</BICFI></FinInstnId></CdtrAgt>
        <Cdtr><Nm>Ann Sørensen</Nm></Cdtr>
        <CdtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></CdtrAcct>
        <RmtInf><Ustrd>Invoice 2001 &amp; fees</Ustrd></RmtInf>
      </CdtTrfTxInf>
      <CdtTrfTxInf>
        <PmtId><EndToEndId>inv-2002</EndToEndId></PmtId>
        <Amt><InstdAmt Ccy="EUR">980.50</InstdAmt></Amt>
        <CdtrAgt><FinInstnId><BICFI>BIRCDEFF</BICFI></FinInstnId></CdtrAgt>
        <Cdtr><Nm>Bob Meier</Nm></Cdtr>
        <CdtrAcct><Id><IBAN>DE02120300000000202051</IBAN></Id></CdtrAcct>
        <RmtInf><Ustrd>Invoice 2002</Ustrd></RmtInf>
      </CdtTrfTxInf>
    </PmtInf>
  </CstmrCdtTrfInitn>
</Document>
