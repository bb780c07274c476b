# Gemini's system instruction was not trained on

**Found by** reading a sample of each chat format that the manual names.

**How it showed.** A record with `contents` and `systemInstruction` was rendered with the chat template's default system message. `init` listed the field as left out, but the model would have learnt its answers under the wrong instruction.

**Cause.** Only `system` and `system_prompt` were known as names of a system message.

**Fix.** `systemInstruction` and `system_instruction` are read too, with their text parts.

**Test.** `test_geminis_system_instruction_becomes_the_system_message`.
