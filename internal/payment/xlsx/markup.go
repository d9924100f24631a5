package xlsx

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
)

// Markup is a set of formatting attributes that cancel or alter a value for its reader.
type Markup uint8

// The attributes of Markup.
const (
	MarkupStrikethrough Markup = 1 << iota
	MarkupDiagonalBorder
	// MarkupInvisible is set if text has about the color of its background.
	MarkupInvisible
	// MarkupSuperscript is set if a part of the text is superscript or subscript.
	MarkupSuperscript
	MarkupDrawing
	MarkupTinyFont

	// MarkupCancellation has the attributes that cancel a whole row.
	MarkupCancellation = MarkupStrikethrough | MarkupDiagonalBorder
)

// Check fails if m has any attribute.
func (m Markup) Check() error {
	switch {
	case m&MarkupStrikethrough != 0:
		return errors.New("it has strikethrough: delete what is canceled, or remove the strikethrough")
	case m&MarkupDiagonalBorder != 0:
		return errors.New("a diagonal border crosses it out: delete what is canceled, or remove the border")
	case m&MarkupInvisible != 0:
		return errors.New("it has text in the color of its background: delete that text, or change its color")
	case m&MarkupSuperscript != 0:
		return errors.New("it has superscript or subscript: enter the value as plain text")
	case m&MarkupDrawing != 0:
		return errors.New("a line, shape, chart, picture or comment covers it: delete what is canceled, or move the object")
	case m&MarkupTinyFont != 0:
		return errors.New("its font is too small to read: delete that text, or enlarge it")
	}
	return nil
}

// minReadablePoints is the lowest font size and row height that shows a value.
const minReadablePoints = 4

// appearance is what a font, fill, border, cell style or text run contributes to a cell's Markup.
type appearance struct {
	markup                     Markup
	textColor, backgroundColor string
}

// addFontElement takes a child of a font, or of the properties of a text run.
func (a *appearance) addFontElement(e *element, colors *palette) {
	switch {
	case e.name == "strike" && !e.isFalse("val"):
		a.markup |= MarkupStrikethrough
	case e.name == "vertAlign" && e.getAttribute("val") != "baseline":
		a.markup |= MarkupSuperscript
	case e.name == "color":
		a.textColor = colors.parseColor(e)
	case e.name == "sz" && isBelow(e.getAttribute("val"), minReadablePoints):
		a.markup |= MarkupTinyFont
	}
}

// computeMarkup returns the Markup of a cell with this appearance and with content.
func (a appearance) computeMarkup(content formattedText) Markup {
	isInvisible := func(color string) bool { return areColorsSimilar(color, cmp.Or(a.backgroundColor, colorWhite)) }
	if isInvisible(cmp.Or(a.textColor, colorBlack)) || slices.ContainsFunc(content.runColors, isInvisible) {
		return a.markup | content.markup | MarkupInvisible
	}
	return a.markup | content.markup
}

// applyStyle returns a under the differential style of a conditional format.
func (a appearance) applyStyle(style appearance) appearance {
	return appearance{style.markup, cmp.Or(style.textColor, a.textColor), cmp.Or(style.backgroundColor, a.backgroundColor)}
}

// appearanceScanner collects the appearance of the font, fill, border or differential style that has not ended yet.
type appearanceScanner struct {
	appearance
	foregroundColor, patternBackgroundColor string
	hasDiagonalLine                         bool
}

func (s *appearanceScanner) addElement(e *element, colors *palette) {
	switch {
	case e.parentName == "font":
		s.addFontElement(e, colors)
	case e.name == "fgColor":
		s.foregroundColor = colors.parseColor(e)
	case e.name == "bgColor":
		s.patternBackgroundColor = colors.parseColor(e)
	case e.name == "gradientFill":
		s.backgroundColor = colorPattern
	case e.name == "patternFill":
		switch e.getAttribute("patternType") {
		case "none":
		case "solid", "":
			// A differential style has the color of a solid fill in bgColor, and may omit the type.
			s.backgroundColor = cmp.Or(s.foregroundColor, s.patternBackgroundColor)
		default:
			s.backgroundColor = colorPattern
		}
	case e.name == "diagonal":
		s.hasDiagonalLine = cmp.Or(e.getAttribute("style"), "none") != "none"
	case e.name == "border" && s.hasDiagonalLine && (e.isTrue("diagonalUp") || e.isTrue("diagonalDown")):
		s.markup |= MarkupDiagonalBorder
	}
}

// takeAppearance returns what s has collected, and resets s.
func (s *appearanceScanner) takeAppearance() appearance {
	collected := s.appearance
	*s = appearanceScanner{}
	return collected
}

// styleAppearances has the appearances of a workbook's styles.
type styleAppearances struct {
	scanner appearanceScanner
	// byList has the children of each list in the styles part, such as "fonts", by index.
	byList map[string][]appearance
}

func (s *styleAppearances) addElement(e *element, colors *palette) error {
	s.scanner.addElement(e, colors)
	switch e.parentName {
	case "cellXfs":
		font, fill := s.findAppearance("fonts", e.getAttribute("fontId")), s.findAppearance("fills", e.getAttribute("fillId"))
		// A whole cell in superscript shows its value unchanged.
		markup := font.markup&^MarkupSuperscript | s.findAppearance("borders", e.getAttribute("borderId")).markup
		s.scanner.appearance = appearance{markup, font.textColor, fill.backgroundColor}
	case "fonts", "fills", "borders", "dxfs":
	default:
		return nil
	}
	if len(s.byList[e.parentName]) == maxStyleCount {
		return fmt.Errorf("it exceeds the limit of %d cell styles", maxStyleCount)
	}
	s.byList[e.parentName] = append(s.byList[e.parentName], s.scanner.takeAppearance())
	return nil
}

// findAppearance takes the text of an index. An invalid one is 0.
func (s *styleAppearances) findAppearance(list, indexText string) appearance {
	index, _ := strconv.ParseUint(indexText, 10, 32)
	return s.getAppearance(list, index)
}

func (s *styleAppearances) getAppearance(list string, index uint64) appearance {
	if appearances := s.byList[list]; index < uint64(len(appearances)) {
		return appearances[index]
	}
	return appearance{}
}
