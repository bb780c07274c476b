# Rounds in one turn
