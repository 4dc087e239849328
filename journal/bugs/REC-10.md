# REC-10: a fast clock locked a server out for weeks

**Found by** a model tester.

**How it showed.** A server that was 40 days ahead for 3 s renewed its certificate, and every peer then refused it as not valid yet.

**Cause.** The start date came from the signer's clock, and only the end was looked at for renewal.

**Fix.** Certificates start in 1970. One that starts in the future is renewed. A server never signs itself a shorter life, and other nodes
refuse a renewal that has already expired.

**Test.** `a_certificate_that_a_fast_clock_signed_is_accepted_once_the_clock_is_right`.
It was seen to fail on the released code.

**Cost.** One that a fast clock signed lasts that much longer. An agent or relay that already holds one from the future may need a join
token.
