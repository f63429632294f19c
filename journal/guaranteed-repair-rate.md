# A guaranteed rate for missing copies
