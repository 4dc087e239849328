# ZC-1: an error repeated a control code from a job file

**Found by** the property test `any_text_in_any_field`, which failed a full CI run on `memory = "0\u{b}t"`. It draws new inputs each time, and 0.6.0 has the bug too.

**Cause.** Several errors about quantities repeat the text as it was typed, and a vertical tab or a carriage return passes for a space.

**Fix.** Every error's message has its control codes escaped, in one place.

**Test.** `a_quantity_with_a_control_code_in_it_is_not_repeated_raw`.
