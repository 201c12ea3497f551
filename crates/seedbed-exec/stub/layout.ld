/* The stub has no variables. Its address is the start of `RESERVED` in mailbox.rs. */
ENTRY(_start)
SECTIONS {
  . = 0x7fe00000;
  .text : { *(.vdso) *(.text*) *(.rodata*) }
  /DISCARD/ : { *(.eh_frame*) }
}
