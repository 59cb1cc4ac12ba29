# COPY swapped day and month of 5-12-2024

Found by an independent tester of clients (a model).

## Symptom

COPY and imports read 27 of a year's 366 dates month first despite `DATE_ORDER 'dmy'`, and accepted them without the option.

## Cause

A wrapper around the parser rewrote the text, and its shortcut for ISO dates also matched `D-MM-`.

## Fix

The order is an input of the date parser, and the wrapper is gone.

## Test

`TestDateOrderAppliesToEverySpellingAndType` in gateway/sql/copyformat.

## Cost

None.
