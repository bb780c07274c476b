# Fresh scripts and data files

A tester who had written none of the fixes tried new scripts and data files through the command line.
It found [five kinds of record](bugs/answers-passed-over.md) that trained the wrong thing, and [one kind of script](bugs/momentum-moves-idle-weights.md) that trains unlike its loop.
