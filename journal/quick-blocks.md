# Quick blocks
