# The last result of each reported case

Independent tests of release 0.5.0 gave each bug an id and a script. This list has each script's last result, and the commit on or just before which it ran. The files in [bugs/](bugs/README.md) explain the ids. A script ran unchanged unless the note says otherwise. They ran on a busy machine, and few ran more than twice. Where only "after 1f7bb526" is given, the exact commit was not noted.

| Ids | Result | Commit | Note |
|---|---|---|---|
| LG1, LG4, BA1, BA2, BA7, OP7, OP8, RC2, RC4, RC5, NE2, PO1, SC1, SC2, SC10 | ok | a6bad46b | |
| NE7 | ok | a6bad46b | It sent 51 MB under a limit of 50 |
| DK1 to DK9 | ok | a6bad46b | With four members DK4 could not tell at a952f1a9, since that peer runs out of memory, as it does in 0.5.0 |
| LI1, LI2, LI5, LI6, RV3, RV5, NE1, NE4, NE5, NE11, LD6, OU1 | ok | a6bad46b | LI2's steps level off at about 0.6 s, against 0.1 s when calm. OU1 ran with the name deleted, and not under conda itself |
| LI4 | ok | a6bad46b | One of its two scripts showed one honest miss beside an excused attacker, and no bench. That is not traced |
| BA5, BA6, US2, US5, OP2 to OP6, OP10, OP11 | ok | a6bad46b | OP2 and OP3's first form by a refusal |
| OP1 | ok | a6bad46b | `verify` exits with 0, and says that the folder could be anybody's work |
| OP9 | ok, adapted | a6bad46b | Unchanged it reports a fault: it finds the swap by two exports, and both now come from the earlier run. `verify` names the swap, and the control passes |
| FR1 to FR5, OU3, OU4, OU6, SC3, SC8 | ok | a6bad46b | FR1, FR3, OU6, SC3 and SC8 by a refusal |
| LG3, PO3, NE8, NE9, NE10, NE12, NE13, LD1 | ok | 2ce62dc3 | LG3's control passed too |
| SC9 | ok | 00083efa | |
| SC4, SC5 | ok | e7695dcf | SC4 is no longer called exact, and SC5 is refused. So is the control of SC5's annealed form |
| SC7, FR6 | ok, adapted | e7695dcf | SC7 got `batch_is_divided`, and FR6 reads the refusal. Unchanged, FR6 is unsure. SC7 ran again unchanged after 1f7bb526, and passed only by the refusal for that key, so it missed its trigger |
| NE14, LD2 | ok | a66d9469 | |
| LD7 | ok | 6d6f03ed | |
| LG5, RV1, RV4 | ok | 98daea90 | LG5 can miss its window |
| OU2 | ok, adapted | 5ab8edab | It reads the new list of forgers |
| LI3 | ok, and unsure | after 1f7bb526 | Its script of free vetoes passes. That of late shares found no attacker that its crew needed, and was not adapted. `tests/lab/test_late_shares.py` covers it |
| US1 | ok, adapted | after 1f7bb526 | In rounds it passes unchanged. Its other two forms are unsure without `batch_is_divided`. With that key they gave 3.172 for 3.177, and 0.261 for 0.265 with `--clip` |
| LD3, US4, BA3, SC6 | ok | after 1f7bb526 | |
| LG2 | ok, adapted | after 1f7bb526 | Unchanged it is unsure, since it expects two moved copies to go on unaided. It passes with `--moved` on the first. OP7 was not run again, and may need the same |
| RV2 | ok, adapted | after 1f7bb526 | Unchanged it is unsure, since it needs three convictions of honest code, which can no longer happen |
| ST1, ST3 | ok | after 1f7bb526 | |
| ST2 | ok | 91cb4082 | |
| BA4 | ok, adapted | 815ad199 | Unchanged it is unsure, since `amend` refuses and names an edit. It passes with that edit, and unchanged with the default schedule |
| RC1, NE6 | ok | 097c440a | |
| LD4 | ok | 91cb4082 | Ten failed tries brought no call. There were 7 crews afterwards and 9 before, which is not traced |
| FR7, OU5, OU8, OU9, BA8 | ok | 92218ec8 | |
| RC3 | unsure | 2ce62dc3 | It met its trigger in none of six set-ups, against four of seven before. A short window remains |
| LD5 | not run | | It has a fix, and its attack is a test of the ledger |
| NE3, PO2, RV6, US3, US6, US7 | not run | | No fix was made. Each showed its fault on 112902cc |
| RV7, RV8, RV9 | no script | | All three have fixes with tests |

The scripts for bugs of earlier releases were not run again.
