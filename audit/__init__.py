"""A black-box check of Huddle's promises that shares no code with the product or with huddle-bench."""
