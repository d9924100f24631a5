package identity

import "strings"

// These sets have the lower-case ASCII words that a spreadsheet reads as a part of a value, in the locales that
// both Windows and LibreOffice have. Removing a word can make a paid row payable under a second ID.
var (
	// monthWords include the Roman numerals to XII.
	monthWords = newWordSet(`
		abe abendua abr abril abu abuztua adar ag aga agasti ago agost agosti agosto agu agustus aib alp api apirila
		apr aprel apreli april aprile aprili aprilie aprill apryl apryla ara arslan aug august augusta augusti
		augusts augustus augustusi augusztus av avg avgust avq avqust avr avril awg awgust awgusta awst aww awwissu
		aza azaroa bal balandis beal bealtaine bir bitaraplyk chwef chwefror czerwca czerwiec dec decamberi decembar
		december decembra decembrie decembris decembro dek dekabr des desemba desember desembre desimber dets
		detsember dez dezember dezembro dic dicembre diciembre dip diphalane dis disemba disember du duben dubna ean
		ebr ebrel ebrill eka ekaina eki ekim elo elokuu elokuun elokuuta elul ene enero eost epr epreli even eyl
		feabh feabhra feb febbraio febr febreiro febrer febrero febrewaris februar februara februari februarie
		february februwari fer ferikgong fev fevereiro fevral fra frar gas gashyantare geg gen gener gennaio genv
		genver gic gicuransi giu giugno gorff gorffenaf gorkut goue gouere grd grudnia gruodis gurbansoltan gwen
		gwengolo haz haziran helmi helmikuu helmikuun helmikuuta here heshvan huhti huhtikuu huhtikuun huhtikuuta hw
		hwevrer hyd hydref i ian ianuarie ii iii ion ionawr ira iraila iul iulie iun iunie iv ix iyar iyl iyn iyul
		iyun jaan jaanuar jaenner jan janeiro jannar jannewaris januar januara januari januarie january januwari
		janv janvier janyuwari joulu joulukuu joulukuun joulukuuta juil juillet juin jul julai julayi julho juli
		julie julij julija julio juliol july jun june junho juni junie junij junija junio juny juuli juuni kam
		kamena kan kanama kas kerz kerzu kislev kol kolovoz kolovoza kov kovas kovo kwietnia lap lapkritis leden
		ledna lie liepa liepos lip lipanj lipca lipiec lipnja lis listopad listopada listopadu loka lokakuu lokakuun
		lokakuuta lug luglio lul lulju lutego luty lwe lwetse maaie maalis maaliskuu maaliskuun maaliskuuta maart
		mac machi mae maerz mag maggio magtymguly mai maiatza maig maijs maio maj maja maji mar marca march marec
		maret marras marraskuu marraskuun marraskuuta mars mart martie marts martsi martxoa marzec marzo marzu mas
		mashi mat mata matshi mawrth may mayo medi mee meh mehefin mei meith meitheamh mej mejju meur meurzh mey
		meyi mezheven mop mopitlo mor moranang mot motsheganang mrt mrz mut mutarama ngw ngwanatsele nis nisan
		nissan noiembrie noll nollaig nov novemba novembar november novemberi novembra novembre novembris novembro
		novembru noviembre novimber now nowember nowembra nowruz noy noyabr nya nyakanga nze nzeli oca ocak oct
		october octobre octombrie octubre ogos oguz okt oktabr okthoba oktoba oktobar oktober oktoberi oktobra
		oktobris oktoober oktyabr ots otsaila ott ottobre ottubru out outubro pha phatwe phu phukwi pro prosinac
		prosinca prosince prosinec rgp rgs rhag rhagfyr ruhnama ruj rujan rujna samh samhain sanjar sau sausio
		sausis sed sedimonthole see seetebosigo sen sentabr sentyabr sep sept septemba septembar september
		septemberi septembra septembre septembrie septembris septiembre septimber set setembre setembro settembre
		settembru shevat sierpnia sij sivan spalio spalis spl srp srpanj srpen srpna srpnja stu studeni studenog
		stycznia svi svibanj svibnja syys syyskuu syyskuun syyskuuta szeptember tach tachwedd tammi tammikuu
		tammikuun tammikuuta tammuz tem temmuz tevet tishri tlh tlhakole touko toukokuu toukokuun toukokuuta tra
		travanj travnja ugu ugushyingo uku ukuboza ukw ukwakira urr urria urt urtarrila uzt uztaila v vas vasario
		vasaris veebr veebruar velj vi vii viii wer werurwe x xan xaneiro xi xii xul xullo yan yanv yanvar`)
	// dateWords accompany a complete date: weekdays, Japanese eras, particles, and the T and Z of ISO 8601.
	dateWords = newWordSet(`
		a ahad ahd al alh alhamisi an anna antradienis aoine ar arf arfininngorneq asteartea asteazkena astelehena
		ata ataasinngorneq az b bazar bed bil bin c caw cawe ceturtdiena chor chorshanba cmt cs cum cuma cumartesi
		cyu cyumweru czw czwartek d dc de dg di dienstag digwener dijous dilluns dilun dim dimanche dimarts dimecres
		dimerc dimeurzh dinsdag diriaou disadorn dissabte disul diumenge divendres dj dl do dom domenica domh
		domingo donderdag donnerstag donneschdeg ds dt dush dushanba dv dydd e eko erb feira fim fimmtudagur fr fre
		fredag freed freideg freitag fri friday g gatandatu gatanu gatatu gio gnd gnu gtu gwe gwen gwener h her hla
		iau ig igandea ijm ijumaa il is isn isnin it j jeu jeudi jms jnn joi jpl jtn jtt jue jueves jum juma jumaat
		jumamosi jumanne jumapili jumat jumatano jumatatu k kab kabiri kam kamis kan kane ke kedd keskiviikko
		ketvirtadienis kha khamis kt ku kuwa l la labobedi labone laboraro labotlhano larunbata lau lauantai
		laugardagur laurdag ley leygardagur llun lr luan lun lundi lunes luni luns lwesibili lwesibini lwesihlanu
		lwesine lwesithathu m ma maanantai maandag man mandag mar mardi marlunngorneq martes mat matlhatso maw
		mawrth mbe mbere mer mercher mercredi meu mgq mgqibelo mi miercuri mik mikudagur min minggu mittwoch mo moa
		moandei mon monday montag mos mosopulogo mso msombuluko mvu mvulo n ne ned nedelja nedjelja niedz niedziela
		nje o of og on ons onsdag or osteguna ostirala otrdiena p pay payshanba paz pazar pazartesi pe penktadienis
		per perjantai pet petak petek pi piatok piektdiena pin pingasunngorneq pirmadienis pirmdiena pk pn po pon
		pondelok ponedeljak ponedeljek ponedjeljak pr pt pzt qua quarta qui quinta r rab rabu rar reede s sa sab
		sabaat sabato sabtu sad sadwrn sal sam samedi samschdeg samstag sat saterdag sath saturday seg segunda
		sekmadienis sel selasa sen senin sesh seshanba sestdiena sex sexta shabbat shan shanba sib sibt sin sis
		sisamanngorneq sk sne snein sneon sno so sob sobota son sondag sonndeg sonntag sonto sre sreda sri srijeda
		srj srjoda st streda stw su sub subota sul sun sundag sunday sunnudagur sunnuntai sv sze szerda szo szombat
		t ta tal tallimanngorneq ter tha thu thur thurs thursday ti tii tiisdei tiistai tir tirsdag tisdag tla tli
		tlieta tne tnejn to ton tongersdei tor torek torsdag torstai tr tsh tshipi tue tues tuesday ty tysdag ut uto
		utorak utorok v ven vendredi venres vie viernes vineri vr vrijdag vrydag wed wednesday wo woa woansdei
		woensdag wt wtorek xov xoves y yaksh yakshanba yao z za zaterdag zo zondag`)
	// meridiemWords follow an hour.
	meridiemWords = newWordSet(`
		a am ap de dop du e em f fm h ip l m ma mi moies mu nachm odp p pm pop popiet pre qn um vorm wn`)
	// currencyWords are the symbols that are no ISO 4217 code.
	currencyWords = newWordSet(`
		b bf br bs bsf c d din dm esc f fb fl ft g gs k km kn kr ksh kz l lei ls lt m man mk p php pts q r rm rp rs
		s sfr sk tl tsh ush`)
	booleanWords = newWordSet(`
		aplams asiyonyaniso benar dogry egiazkoa epatosi eqqortoq eqqunngitsoq fals falsa falsch false falsk falskt
		falso faltsua falz faux gwir hamis haqiqiy igaz kweli nepravda net netacno neteisingai nibyo onwaar patiess
		pravda prawda rangt sai salah sand sann sant sibyo sikweli sonn soxta tacno teisingai tosi true usann vals
		verdadeiro verdadero veritat vero veru vrai waar wahr wier wouer yinyaniso`)
)

func newWordSet(words string) map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(words) {
		set[word] = true
	}
	return set
}
