# A statement lost its letters under a locale that is not installed

**Found by** an independent tester (a model), on the clients.

**How it showed.** With `LANG=C.UTF-8 LC_TIME=de_DE.UTF-8`, as ssh forwards it to a machine without German, `tidewater sql "ERASE ... WHERE town <> 'Köln'"` erased Köln too.

**Cause.** The launcher asked `locale charmap`, which still says UTF-8, and threw its complaint away. The JVM sets all categories at once, fails, and decodes its arguments as ASCII.

**Fix.** The launcher takes a complaint for the C locale, and sets `C.UTF-8`. That alone leaves Latin-1 bytes under a UTF-8 locale, and machines without `C.UTF-8`. So every command also refuses an argument with U+FFFD, which the JVM puts for what it cannot decode.

**Cost.** A statement that really has that character must come on standard input.

**Tests.** `test_locales.py`, and `BrokenStreamsTest.anArgumentWhoseLettersWereLostIsRefused`.
