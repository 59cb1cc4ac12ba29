# DATE_ORDER missed other spellings and arrays

Found by an independent tester of clients (a model).

## Symptom

`5. 1. 2024`, `05 01 2024`, `Fri 05/01/2024` and the elements of arrays were read month first.

## Cause

The wrapper's pattern was narrower than the parser.

## Fix

As in [the bug with one-digit days](copy-date-order-ignored-for-one-digit-day.md).

## Test

`TestDateOrderAppliesToEverySpellingAndType` in gateway/sql/copyformat.

## Cost

Ambiguous dates in these forms now need the option.
