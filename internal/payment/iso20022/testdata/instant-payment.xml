<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>ACME-20270108-000017</MsgId>
      <CreDtTm>2027-01-08T09:30:00.250+01:00</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <TtlIntrBkSttlmAmt Ccy="EUR">1250.50</TtlIntrBkSttlmAmt>
      <IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt>
      <SttlmInf>
        <SttlmMtd>CLRG</SttlmMtd>
      </SttlmInf>
      <PmtTpInf>
        <SvcLvl>
          <Cd>SEPA</Cd>
        </SvcLvl>
        <LclInstrm>
          <Cd>INST</Cd>
        </LclInstrm>
      </PmtTpInf>
      <InstgAgt>
        <FinInstnId>
          <BICFI>ACMEDEFFXXX</BICFI>
        </FinInstnId>
      </InstgAgt>
      <InstdAgt>
        <FinInstnId>
          <BICFI>BIRCDEFFXXX</BICFI>
        </FinInstnId>
      </InstdAgt>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <InstrId>INSTR-17</InstrId>
        <EndToEndId>INVOICE-2027-0042</EndToEndId>
        <TxId>TX-20270108-17</TxId>
        <UETR>7f3c0a52-9d1e-4b6a-8c21-5e0f4d7a9b13</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">1250.50</IntrBkSttlmAmt>
      <AccptncDtTm>2027-01-08T09:30:00.123+01:00</AccptncDtTm>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr>
        <Nm>Müller &amp; Söhne GmbH</Nm>
        <PstlAdr>
          <StrtNm>Hauptstraße</StrtNm>
          <BldgNb>12</BldgNb>
          <PstCd>60311</PstCd>
          <TwnNm>Frankfurt am Main</TwnNm>
          <Ctry>DE</Ctry>
        </PstlAdr>
      </Dbtr>
      <DbtrAcct>
        <Id>
          <IBAN>DE07512108001245126162</IBAN>
        </Id>
      </DbtrAcct>
      <DbtrAgt>
        <FinInstnId>
          <BICFI>ACMEDEFFXXX</BICFI>
        </FinInstnId>
      </DbtrAgt>
      <CdtrAgt>
        <FinInstnId>
          <BICFI>BIRCDEFFXXX</BICFI>
        </FinInstnId>
      </CdtrAgt>
      <Cdtr>
        <Nm>Nordlicht Logistik AG</Nm>
        <PstlAdr>
          <StrtNm>Am Hafen</StrtNm>
          <BldgNb>3</BldgNb>
          <PstCd>24103</PstCd>
          <TwnNm>Kiel</TwnNm>
          <Ctry>DE</Ctry>
        </PstlAdr>
      </Cdtr>
      <CdtrAcct>
        <Id>
          <IBAN>DE36210501700024690959</IBAN>
        </Id>
      </CdtrAcct>
      <RmtInf>
        <Ustrd>Invoice 2027-0042, customer 88123, delivery of 5 January</Ustrd>
      </RmtInf>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
