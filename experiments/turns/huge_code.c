// Preloaded, this maps a program's code in huge pages. The program must have been linked with
// `-z max-page-size=2097152`, and the file system must cache files in large folios.
//
//     cc -O2 -shared -fPIC huge_code.c -o /tmp/huge_code.so
#define _GNU_SOURCE
#include <link.h>
#include <sys/mman.h>

enum { COLLAPSE = 25 };

// The first object is the program.
static int advise(struct dl_phdr_info *program, size_t size, void *unused) {
    for (int index = 0; index < program->dlpi_phnum; index++) {
        const ElfW(Phdr) *segment = &program->dlpi_phdr[index];
        if (segment->p_type == PT_LOAD && segment->p_flags & PF_X) {
            void *start = (void *)((program->dlpi_addr + segment->p_vaddr) & ~4095ul);
            madvise(start, segment->p_memsz, MADV_HUGEPAGE);
            madvise(start, segment->p_memsz, COLLAPSE);
        }
    }
    return 1;
}

__attribute__((constructor)) static void start(void) { dl_iterate_phdr(advise, 0); }
