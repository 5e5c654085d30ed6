# Bug 3423: a seller that stopped just after it had shown a price code did not mark the late sale

- **Found by** the device simulation's check of late marks by true time, in seeds 510009097 and 510009398.
- **Cause.** The node returned the code up to 250 ms before the commit that made it the code's seller. After a kill in that time it judged the sale like a colleague's, which it
  presumes served. A browser keeps showing the code meanwhile.
- **Fix.** The node syncs before it returns the code, like every other acknowledgement.
- **Cost.** One commit per price code moves into the call, and a failing disk now fails that call.
- **Test.** `seller_that_is_killed_just_after_it_has_created_a_price_code_marks_the_late_sale`.
