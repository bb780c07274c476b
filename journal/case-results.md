# The last result of each reported case

Independent tests of release 0.5.0 gave each bug an id and a script. This list has each script's last result, and the commit on or just before which it ran. The files in [bugs/](bugs/README.md) explain the ids. A script ran unchanged unless the note says otherwise. Most ran once, on a busy machine, and not again after later commits.

| Ids | Result | Commit | Note |
|---|---|---|---|
| LG1, LG4, NE2, BA1, RC5, OU7, OP8, RC4 | ok | b1819a5f | LG1 with both scripts, and only the default fault |
| BA7, RC2, NE7 | ok | 137de6f5 | NE7 sent 52 MB under a limit of 50 |
| LG2, LG3 | ok | 2ce62dc3 | LG3's control passed too |
| OP7, OU1 | ok | 5ab8edab | OU1 with the name deleted, and not under conda itself |
| DK1, DK2, DK3, DK5, DK6, DK7, BA2 | ok | 3a440120 | |
| DK4 | ok | a952f1a9 | With four members it cannot tell, since that peer runs out of memory, as it does in 0.5.0 |
| DK8, DK9, PO1 | ok | a952f1a9 | |
| SC1, SC2, SC9, SC10 | ok | 00083efa | |
| SC3, SC4, SC5, SC6, SC8, BA3 | ok | e7695dcf | All by a refusal, but SC4, which is no longer called exact. The control of SC5's annealed form is refused too |
| SC7, FR6 | ok, adapted | e7695dcf | SC7 got `batch_is_divided`, and FR6 reads the refusal. Unchanged, FR6 is unsure |
| NE1, NE4, NE5, NE11, LI5, LI6, RV3, RV5, LD7 | ok | 6d6f03ed | |
| NE14, LD2 | ok | a66d9469 | |
| LI1, LI2, LI4, LG5, LD6, RV1, RV4 | ok | 98daea90 | LI2's steps level off at 1.0 s, against 0.3 s when calm. LG5 can miss its window |
| OU2 | ok, adapted | 5ab8edab | It reads the new list of forgers |
| LI3 | ok | 815ad199 | The shift was 0.0011 ± 0.0005, against a bound of 0.001 |
| US1, LD3 | ok | a62c2948 | With `--clip`, US1 passes because a script's steps are now full |
| US2, US4 | ok | ca23af5b | |
| BA4 | ok, adapted | 815ad199 | Unchanged it is unsure, since `amend` refuses and names an edit. It passes with that edit, and unchanged with the default schedule |
| BA5, BA6, OP4 | ok | 815ad199 | |
| RV2, RC1, NE6 | ok | 097c440a | |
| LD4 | ok | 8644f995 | Three calls still came at and after the source's return |
| FR1 to FR5, FR7, OU3 to OU6, OU8, OU9, BA8 | ok | 92218ec8 | FR1, FR3 and OU6 by a refusal |
| OP1, OP5, OP6, OP9 | ok | 917caeb5 | For OP1, `verify` exits with 0 and says that the folder could be anybody's work |
| OP2, OP3, OP10, OP11, US5 | ok | 407533eb | OP2 and OP3's first form by a refusal |
| PO3, NE8, NE9, NE10, NE12, NE13, LD1 | ok | 2ce62dc3 | |
| RC3 | unsure | 2ce62dc3 | It met its trigger in none of six set-ups, against four of seven before. A short window remains |
| NE3, PO2, LD5, RV6, ST1, ST2, ST3, US3, US6, US7 | not run | | No fix was made. Each showed its fault on 112902cc |
| RV7, RV8, RV9 | no script | | RV7 and RV9 have fixes with unit tests, and RV8 is open |

The scripts for bugs of earlier releases were not run again.
